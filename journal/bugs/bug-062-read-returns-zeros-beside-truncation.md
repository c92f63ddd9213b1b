# Bug 62: `read` returns zeros beside another mount's truncation

Status: fixed.

Found by an independent tester (a model).

## Symptom

A read returned zeros that the file never held.

## Cause

An extending write made the kernel ignore the smaller size, and the fill was answered after three ignored
refreshes.

## Fix

The size is confirmed before the write starts; see [bug 7](bug-007-write-zeroes-saved-record.md). A short
fill at an ignored size fails with `EIO`.

## Tests

`tests/reproducers/programs/known_read_returns_zeros_beside_truncation.py` passed in one run of 60 s. The
model no longer excuses those zeros. It accepts the `EIO` only beside a write whose GETXATTR a fatal
signal has withdrawn.

## Cost

That of bug 7.
