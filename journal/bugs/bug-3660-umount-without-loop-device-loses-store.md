# Bug 3660: without a loop device, the unmount of a last bind mount loses a mapped store

Status: open.

Found by a developer (a model), in the fix of [bug 3462](bug-3462-umount-with-sync-ignore-loses-store.md).

## Symptom

That of bug 3462, on a machine without loop devices, if the daemon's own mount point was unmounted earlier. By the source, the end of the last mapping after
a lazy unmount does the same.

## Cause

The kernel sends DESTROY only to a mount of a block device, and the `UnmountHook` has ended with the daemon's mount point.

## Fix left to try

Keep a detached clone of the mount from the OPEN of a mappable handle until the last RELEASE, which follows the write-backs.

## Tests

`tests/reproducers/kernels/umount_with_sync_ignore_loses_store.py --no-loop --bind`
