# Bug 3462: umount(2) with `sync=ignore` loses a mapped store

Status: fixed.

Found by a developer (a model), in the fix of [bug 3003](bug-3003-umount-loses-queued-write-back.md).

## Symptom

On Linux 6.1 and 6.12, a program closes a file, stores to its mapping and unmaps it. An umount(2) just after that loses the store, if the daemon has not yet read its WRITE.

## Cause

Before Linux 6.16, neither call waits for a write-back. Such a mount had no block device, so the kernel sent no DESTROY, and aborted the unread requests.

## Fix

On those kernels the mount starts an `UnmountHook`, and has a placeholder device if a loop device is available. The hook's FLUSH and the DESTROY wait for
the write-backs, but for no save.

## Tests

`tests/reproducers/kernels/umount_with_sync_ignore_loses_store.py`, also with `--bind` and with `--no-loop`.

## Cost

Before Linux 6.16, such a mount takes a loop device and a child process, its type is `fuseblk.epochfs`, and its unmount waits for a paused daemon.
[Bug 3660](bug-3660-umount-without-loop-device-loses-store.md) was its remainder.
