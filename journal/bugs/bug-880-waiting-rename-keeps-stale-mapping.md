# Bug 880: a waiting `rename` keeps stale mapped pages after the expiry

Status: fixed.

Found by an independent tester (a model).

## Symptom

A mapped file has one dirty page. Its mount is isolated, and renames a watched ancestor within its parent. After the expiry,
another mount overwrites and closes the file. A load from a clean page on the first mount then returns the old data, against
P4 and the end of leases (G10, G19). This is a regression of 0835e85b, except with `sync=always`.

## Cause

By the code: the `rename` now blocks the directory's access key until it is saved. `LeaseCheck::require_pins` makes the
write-back of the dirty page wait for that key. The page job that drops the file's pages at the end of the lease waits for
that write-back, so the other pages stay cached until the cut ends. Bug 881 has the same wait.

## Fix

A write-back no longer waits for an ancestor; see [bug 881](bug-881-pending-rename-discards-private-stores.md).

It had the same wait behind a pending or unsaved mutation of its own file. Once a renewal is overdue, it now follows that mutation in an
epoch without edge backing. After a short cut both commit. After an expiry the store is discarded, as the waiting one was.

## Tests

`tests/reproducers/faults/waiting_rename_keeps_stale_mapping.py` failed before with `--sync-always`, also with `--write`, and passes. See also
`MappingCut.AWriteBackWaitsForAPendingChangeOfItsFileOnlyWithinTheLease`.
