# Bug 63: `sendfile` returns zeros past the end

Status: fixed.

Found by an independent tester (a model).

## Symptom

After another mount's truncation, read-ahead and `fallocate`, `sendfile` returned zeros beyond the end.

## Cause

As in [bug 62](bug-062-read-returns-zeros-beside-truncation.md), with `fallocate` in place of the write.

## Fix

The same.

## Tests

`tests/reproducers/programs/sendfile_returns_zeros_past_end.py` passed in 1 of 1 runs.

## Cost

That of bug 7.
