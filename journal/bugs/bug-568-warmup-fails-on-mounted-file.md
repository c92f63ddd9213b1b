# Bug 568: `warmup` fails on a bind-mounted file

Status: fixed.

Found by an independent tester (a model).

## Symptom

It reported an inode that the shard had never allocated.

## Cause

`FTS_XDEV` stops only at directories, so the inode number of another file system reached the daemon.

## Fix

The walk skips each path on another device.

## Tests

`tests/reproducers/operator/warmup_fails_on_bind_mounted_file.py` failed before the fix, and passed in one run with
it.

## Cost

None.
