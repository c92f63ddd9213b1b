# Bug 3467: prefetchers that wait in a page fault take all background slots

Status: fixed.

Found by a developer (a model), in the fix of [bug 3069](bug-3069-prefetch-during-cut-deadlocks-mount.md).

## Symptom

16 processes each prefetch 256 single pages of a file that waits for a cut office, and then load from it with `MADV_RANDOM`. Reads of other files then wait too.

## Cause

A thread that sleeps in `fuse_read_folio` keeps all its fills of one page, because no field tells which one it waits for.

## Fix

By the source, at most one read-ahead of a thread waits for a slot, so its synchronous fill is one of its last two by `unique`. The daemon fails the others, except the last two by arrival.

## Tests

`tests/reproducers/scale/faulting_prefetchers_block_other_files.py` and `BackgroundQueue.PrefetchersThatWaitForAPageFreeTheirSlots`.

## Cost

Each such thread still keeps about one of the 4,096 slots.
