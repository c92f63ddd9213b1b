# Bug 3404: calls in a directory that another mount has removed give other errors than `ENOENT`

Status: fixed.

Found by an independent tester (a model), as a lead. A developer (a model) reproduced it.

## Symptom

A `rename` of a directory into its removed descendant gave `EINVAL`. A creation there by a user without write permission gave `EACCES`.

## Cause

The kernel marks only directories that it has removed itself as dead, and so reaches its later checks.

## Fix

The permission check of the path walk fails with `ENOENT` for such a call. That needs readable paths without `..`, which still works in a removed directory.

## Cost

Such a call reads its paths from `/proc`.

## Tests

`tests/cluster/test_removed_directories.py`
