# Bug 3076: offline umount hangs

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A plain `umount` hung without a network, although everything was committed.

## Cause

umount(8) calls `stat` and `fstatfs` on the mount point before it runs the helper or `umount(2)`. Both waited for the servers.

## Fix

libmount uses those calls only to avoid reading the mount table, which it reads if they fail (`lookup_umount_fs_by_statfs`). So a `stat` or `statfs` of a program
named `umount` fails with `ETIMEDOUT` once it has waited for 1 s. The last known attributes would have been a wrong answer.

## Tests

`tests/reproducers/mount/offline_umount_hangs.py`, and `test_umount_of_a_committed_mount_waits_for_no_statfs` in `tests/cluster/test_mount_shutdown.py`.

## Cost

One timer for each GETATTR or STATFS that waits.
