# Bug 557: a restart after a deletion keeps the deleted data on disk

Status: fixed.

Found by an independent tester (a model).

## Symptom

An empty file system still had a store of 197 MiB.

## Cause

The count of unapplied deletions was only in memory. A collection that a replica's start or removal cancelled lost it too.

## Fix

A store starts with the tombstones that its tables count, and a cancelled collection keeps the count.

## Tests

`tests/reproducers/operator/restart_cancels_compaction.py` passes. `FreesValuesThatWereErasedBeforeARestart` and
`RepeatsACancelledCollection` in `tests/storage/garbage_collection_test.cpp` failed before the fix.

## Cost

A start reads the properties of each table once more.
