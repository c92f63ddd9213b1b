# Bug 530: a killed reader waits for another process's truncation

Status: fixed.

Found by an independent tester (a model).

## Symptom

During a cut, a process with a read-only descriptor survived `SIGKILL`. The fix of bug 421 caused it.

## Cause

Each close by a killed process waited for the drop of the file's pages.

## Fix

Only the close of a writable descriptor waits, and for at most 2 s. The drop then continues without it.

## Tests

`tests/reproducers/programs/killed_reader_waits_for_truncation.py` failed before the fix, and passed in one run
with it.

Its `--writable` case covers that limit.

## Cost

While the drop is blocked, bug 25 outlasts the exit.
