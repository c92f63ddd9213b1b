# Bug 517: a lock call that never returned counts as a lost lock

Status: fixed.

Found by an independent tester (a model).

## Symptom

After an expiry, `flock` gave `EIO`, and so did the process's later changes.

## Cause

The lock is granted before the call confirms the file's size, and the session expired during that wait.

## Fix

During that wait the lock is *provisional*. It excludes other owners, but replaces no lock of its own owner, and
is not lost with the session. The call acquires it again in the next one.

## Tests

`tests/reproducers/programs/lock_waiter_counts_as_holder_after_expiry.py` was an expected failure, and passed in one
run with the fix.

## Cost

None.
