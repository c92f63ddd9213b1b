# Bug 3660: without a loop device, the unmount of a last bind mount loses a mapped store

Status: fixed.

Found by a developer (a model), in the fix of [bug 3462](bug-3462-umount-with-sync-ignore-loses-store.md).

## Symptom

That of bug 3462, on a machine without loop devices, if the daemon's own mount point was unmounted earlier. The end of the last mapping after
a lazy unmount does the same.

## Cause

The kernel sends DESTROY only to a mount of a block device, and the `UnmountHook` has ended with the daemon's mount point.

## Fix

The daemon holds a further mount without a path (`RetainedMount`) from before the reply to an `O_RDWR` open until the last RELEASE of such a handle, which follows the write-backs.
`fsopen` with the descriptor of the connection creates it, so the daemon needs no path to another mount. A mount with a block device, or on Linux 6.16 and later, has none.

## Tests

`tests/reproducers/kernels/umount_with_sync_ignore_loses_store.py --no-loop --bind`, also with `--lazy`. It also requires the exit of the daemon.

## Cost

On such a mount, the first of the concurrent `O_RDWR` opens creates a mount, and waits for a running `sync`. It fails if that creation does.
[Bug 3963](bug-3963-mount-starts-without-retained-mount.md) was its remainder.
