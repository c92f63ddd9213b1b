# Bug 580: a test of a backup on a removed server fails a mount

Status: fixed.

Found by an independent tester (a model).

## Symptom

A restart of the production server then gave `EIO` until the next mount.

## Cause

A regression of the fix of bug 548, which believed a removed server's report of a lost history.

## Fix

That fix is undone.

## Tests

`tests/reproducers/operator/backup_test_on_removed_server_fails_mount.py` failed before the fix, and passed in one
run with it.

## Cost

Bug 548 is open again.
