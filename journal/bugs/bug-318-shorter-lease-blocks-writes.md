# Bug 318: a shorter lease blocks read-write files

Status: fixed.

Found by a tester (a model), as a regression of the fix of bug 55.

## Symptom

After `lease` was lowered, each cached write hung.

## Cause

The write-back margin outlived its session.

## Fix

It is reset when the session ends.

## Tests

`tests/reproducers/programs/shorter_lease_blocks_read_write_files.py` passed in 1 of 1 runs.

## Cost

None.
