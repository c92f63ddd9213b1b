# Bug 353: a write to a preallocated file starves

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

On a slow link, a `pwrite` of 1 MB did not return beside another mount's appends.

## Cause

It loaded every block to learn its length, and each append outdated them.

## Fix

It asks only for the lengths. It still loads the blocks if the file changed during that round trip, so it can then
starve.

## Tests

`tests/reproducers/history/write_to_preallocated_file_starves.py` failed before the fix, and passed in one run with
it.

## Cost

None.
