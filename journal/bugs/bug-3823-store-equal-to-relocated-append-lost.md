# Bug 3823: a store that equals a byte of a relocated append is lost

Status: fixed.

Found by a developer (a model), in the trace of a seed of `SharedLog`. It was shown only in the kernel model.

## Symptom

A cached append is relocated. A mapping then faults in the page at its old offset, and stores the value that the append had at that position. The store is lost without an error.
If the append has outlasted its lease, a store to any byte of that page can instead give the `EIO` of [bug 3608](bug-3608-stalled-append-erases-mapped-store.md).

## Cause

The daemon removes the bytes of such an append from each write-back until its page job has ended. That job skips the page of a waiting fill, which can be written back first.

## Fix

A fill ends that removal for its pages.

## Tests

`PageCacheRace.AStoreThatEqualsAByteOfARelocatedAppendIsKept`

## Cost

None was measured.
