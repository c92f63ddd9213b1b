# Bug 85: a cached listing keeps the old `..`

Status: fixed.

Found by an independent tester (a model).

## Symptom

After a local move of a directory, its listing gave the inode number of the old parent.

## Cause

A rename dropped the cached listings of the two parents, but not that of the moved directory.

## Fix

The kernel caches no listing; see [bug 51](bug-051-listing-ends-early.md), also for the cost.

## Tests

`tests/reproducers/mount/listing_keeps_old_parent.py` passes.
