# Bug 3966: beside a lost lock, an unrelated process gets `EIO` while its parent exits

Status: fixed. It was a remainder of [bug 3649](bug-3649-prefetch-beside-lost-lock-stalls.md).

Found by an independent tester (a model). Release 0.4.0 has it too.

## Symptom

A process with its own descriptor of the locked file ran the equivalent of `(mkdir d &)`. About 15% of those calls failed.

## Cause

The probe could not duplicate the descriptor of the exiting parent, and an unknown descriptor counts as the lock's.

## Fix

An ancestor whose threads have all exited holds nothing. If only the probed thread has exited, the probe is repeated with the others. The caller's own process still counts, because its asynchronous write can outlive it.

## Tests

`tests/reproducers/sharing/parent_exit_during_lost_lock_check.py --unrelated` fixes the order, and fails without the fix.

## Cost

None.
