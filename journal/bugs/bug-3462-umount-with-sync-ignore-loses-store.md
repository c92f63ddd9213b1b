# Bug 3462: umount(2) with `sync=ignore` loses a mapped store

Status: open.

Found by a developer (a model), in the fix of [bug 3003](bug-3003-umount-loses-queued-write-back.md).

## Symptom

On Linux 6.1 and 6.12, a program closes a file, stores to its mapping and unmaps it. An umount(2) just after that loses the store, if the daemon has not yet read its WRITE.

## Cause

Before Linux 6.16, neither call waits for a write-back. Such a mount has no block device, so the kernel sends no DESTROY, and aborts the unread requests.

## Fix left to try

A daemon with root could wait for the write-backs in an `UnmountHook` that saves nothing. Without root it gets no request, and can only keep the mount
busy, which would fail an `umount` just after each `close`.

## Tests

`tests/reproducers/kernels/umount_with_sync_ignore_loses_store.py`
