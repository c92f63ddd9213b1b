# Bug 130: a damaged `identity.toml` shrinks the file system

Status: fixed.

Found by an independent tester (a model).

## Symptom

`df` fell from 300 to 210 MiB, with nothing available.

## Cause

The rewritten file took the free space as the size of the disk.

## Fix

It adds the space that the data directory already takes.

## Tests

`tests/reproducers/core/damaged_identity_shrinks_capacity.py` passes.

## Cost

None.
