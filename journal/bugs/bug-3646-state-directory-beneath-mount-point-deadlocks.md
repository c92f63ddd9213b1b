# Bug 3646: `mount` deadlocks if the state directory is beneath the mount point

Status: fixed.

Found by an independent tester (a model). 0.4.0 mounted, but by the code then used the mounted file system for its state.

## Symptom

The daemon survived `SIGKILL`, and each caller hung until `umount -f`.

## Cause

It removed the alias of its device by path after mount(2), and waited for its own reply.

## Fix

The daemon resolves the path of the state directory once, and refuses one within the mount point before it creates anything.

## Tests

`tests/reproducers/mount/state_directory_beneath_mount_point_deadlocks.py` and `StateDirectoryTest.RefusesAPathWithinTheMountPoint`.

## Cost

Such a mount needs another state directory.
