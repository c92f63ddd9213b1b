# Bug 299: `status` in a bind mount described another mount

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

It followed a symlink of the same name in the root directory.

## Cause

The path was taken to start at the root of the file system. The fix for [bug
18](bug-018-flush-through-symlink.md) made that select the mount.

## Fix

The root of the bind mount, from the mount table, precedes the path.

## Tests

`tests/reproducers/operator/status_in_bind_mount_follows_wrong_symlink.py` passes (one run).

## Cost

None.
