# Bug 134: an old daemon unmounted the newer mount on its path

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

After `umount -l` and a new mount, `SIGTERM` to the old daemon made later files go to the local disk.

## Cause

libfuse unmounts by path.

## Fix

The daemon unmounts only if the topmost mount on its path has its device number.

## Tests

`tests/reproducers/mount/old_daemon_unmounts_new_mount.py` passes (one run).
`test_daemon_leaves_a_mount_that_covers_its_own` in `tests/cluster/test_mount_shutdown.py` fails on 0.2.0
and passes now.

## Cost

A covered or moved mount stays as a dead one.
