# Bug 279: `import` skipped a directory of another cluster

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

It was reported as a mount of the destination.

## Cause

Only the inode number and the type of the file system were compared.

## Fix

Its change time must also lie between two readings of the destination's.

## Tests

`tests/reproducers/operator/import_skips_directory_of_other_cluster.py` passes (one run).

## Cost

None.
