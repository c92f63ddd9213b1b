# Bug 530: a killed reader waits for another process's truncation

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

During a cut, a process with a read-only descriptor survived `SIGKILL`. The fix of bug 421 caused it.

## Cause

Each close by a killed process waited for the drop of the file's pages.

## Fix

Only the close of a writable descriptor waits. It still does if the process never wrote, which has no test.

## Tests

`tests/reproducers/programs/killed_reader_waits_for_truncation.py` failed before the fix, and passed in one run
with it.

## Cost

None.
