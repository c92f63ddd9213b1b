# Bug 326: `close` waits for another process's fault

Status: fixed.

Found by a tester (a model), as a regression of the fix of bug 60.

## Symptom

The `close` of a locked file blocked.

## Cause

It waited for the fills of every handle.

## Fix

It waits only for those of its own handle.

## Tests

`tests/reproducers/programs/close_of_locked_file_waits_for_reader.py` passed in 1 of 1 runs.

## Cost

None.
