# Bug 59: a POSIX lock outlives `close`

Status: fixed.

Found by an independent tester (a model).

## Symptom

The lock stayed after the `close` of a read-only descriptor, and after the exit of its process.

## Cause

That descriptor had `FOPEN_NOFLUSH`.

## Fix

See [bug 23](bug-023-truncating-open-not-saved.md).

## Tests

`tests/reproducers/programs/known_close_keeps_posix_lock.py` passed in 1 of 1 runs.

## Cost

That of bug 23.
