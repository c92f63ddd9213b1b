# Bug 3330: a repeated `restore` marks production's cluster file as that of a test

Status: fixed. No release had it.

Found by an independent tester (a model).

## Cause

The fix of bug 3303 let a repetition succeed before any address was checked. The fix of bug 3014 then added `backup_test = true` to whichever file the
repetition named, and production's server refused to start.

## Fix

A repetition needs a cluster file with the addresses that the first run has stored.

## Cost

None.

## Tests

`tests/reproducers/operator/repeated_restore_marks_original_as_test.py`
