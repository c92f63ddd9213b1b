# Bug 531: a lock of another file disables a lock's timeout

Status: fixed.

Found by an independent tester (a model).

## Symptom

A signal no longer interrupted `F_SETLKW`. The fix of bug 516 caused it.

## Cause

Grants were recorded by owner alone.

## Fix

They are recorded by file and owner.

## Tests

`tests/reproducers/programs/lock_of_other_file_disables_lock_timeout.py` failed before the fix, and passed in one
run with it.

## Cost

None.
