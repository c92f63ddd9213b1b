# Bug 201: a kill of the mount command's process group removed the sync relay

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

The relay's ext4 file system was unmounted while the mount kept working.

## Cause

The child that held it stayed in that group.

## Fix

The child starts its own session. The relay of [bug 27](bug-027-syncfs-without-save.md) also works
without it.

## Tests

`tests/reproducers/mount/sync_relay_dies_with_process_group.py` passes (one run). It now checks that a
write-back of the device saves, because the ext4 file system is gone.

## Cost

None.
