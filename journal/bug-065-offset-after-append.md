# Bug 65: a descriptor's offset is wrong after an append

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

`lseek(SEEK_CUR)` pointed into another mount's record, even under `flock`.

## Cause

The kernel takes the offset from its own size before any request, and a reply holds only a count.

## Fix

A lock on a writable descriptor returns once the kernel's size is current.

## Tests

`tests/reproducers/programs/known_offset_wrong_after_append.py` passed in 2 of 2 runs.

## Cost

Such a lock call takes the file's lease, and so waits for an unreachable writer; see bug 305.

## What remains

Appends without a lock on that file, which an expected failure in
`tests/cluster/test_page_cache_races.py` shows, and a lock call that a signal interrupts during that
wait.
