# Bug 3460: a write-back deadlocks a mount at its start

Status: fixed.

Found by a developer (a model), in the stage `kernels`. It comes from the fix of [bug 3009](bug-3009-syncfs-succeeds-after-abandoned-flush.md), and no release has it.

## Symptom

On Linux 6.1 and 6.12, 3 of about 90 clusters never became ready. A daemon slept uninterruptibly, and ignored `SIGKILL`. No fault.

## Cause

The daemon stores to a page of an `ErrorFile`, and leaves its write-back unanswered. If the kernel throttles that thread, it starts the write-back before the
store is complete. The repeated fault then waited for the unanswered WRITE, with the lock of the daemon's address space.

## Fix

The daemon answers each WRITE of that page until a store has completed without one. Only then does it leave one unanswered.

## Tests

`tests/reproducers/kernels/write_back_deadlocks_new_mount.py`

## Cost

None. The store has since [moved to a child process](bug-3471-mount-start-hangs-in-guest.md).
