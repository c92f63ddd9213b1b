# Bug 3661: a read of `wchan` can wait for an `execve` with the handlers' lock held

Status: fixed.

Found by a developer (a model), in the source of Linux 6.1 and 6.12.

## Symptom

Not observed. By the source, the mount deadlocks if the thread of a stalled write enters `execve` between its inspection and that read, and then sends a FLUSH.

## Cause

`follow_page_truncation` read `wchan` of a thread that need not be waiting for a request. That read takes `exec_update_lock`.

## Fix

The answer comes from the first frame of the stack, which the inspection has already read on another thread. The only other read of `wchan`, for a lazy
unmount, holds no lock.

## Tests

None shows the deadlock. The kernel model aborts at each read of `wchan`. With that read restored, `AFaultSucceedsAfterATruncationWhoseReturnWasNotObserved` and
`TheFirstPageFaultSucceedsIfItBlocksAMisplacedAppend` of `PageCacheRace` fail.

## Cost

None.
