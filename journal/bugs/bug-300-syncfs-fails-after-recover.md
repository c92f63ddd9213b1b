# Bug 300: with `sync=relay`, `syncfs` failed after `recover`

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

It returned `EIO` although it had saved everything.

## Cause

A regression of the fix for [bug 27](bug-027-syncfs-without-save.md). A failed write of the relay's page
leaves an error on the device until someone collects it.

## Fix

`recover` collects it.

## Tests

`tests/reproducers/mount/relayed_syncfs_fails_after_recover.py` passes (one run).

## Cost

None.
