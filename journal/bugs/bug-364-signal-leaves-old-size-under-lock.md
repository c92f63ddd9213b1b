# Bug 364: a signal leaves an outdated size under a lock

Status: fixed.

Found by an independent tester (a model).

## Symptom

After an interrupted `flock`, an append reported a wrong offset.

## Cause

Any signal ended the wait for the current size, and the lock was reported as granted.

## Fix

A first attempt let only a fatal signal end that wait. It caused [bug
379](bug-379-lock-timeout-ignored-after-grant.md), whose fix covers both.

## Tests

`tests/reproducers/programs/signal_leaves_old_size_under_lock.py` failed before the fix, and passed in one run with
it.

## Cost

None.
