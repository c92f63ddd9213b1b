# Bug 517: a lock call that never returned counts as a lost lock

Status: open.

Found by an independent tester (a model).

## Symptom

After an expiry, `flock` gave `EIO`, and so did the process's later changes.

## Cause

The lock is granted before the call confirms the file's size, and the session expired during that wait.

## Fix

None tried.

## Tests

`tests/reproducers/programs/lock_waiter_counts_as_holder_after_expiry.py` is an expected failure.
