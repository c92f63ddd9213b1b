# Bug 381: periodic signals hide a deadlock across mounts

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

No call of the cycle failed with `EDEADLK`.

## Cause

Each restart of a call was a new wait, so no probe completed its two rounds.

## Fix

See [bug 380](bug-380-periodic-signal-starves-lock.md).

## Tests

`tests/reproducers/programs/periodic_signal_hides_deadlock.py` showed the bug for the tester, and passed with
the fix (one run).

## Cost

None.
