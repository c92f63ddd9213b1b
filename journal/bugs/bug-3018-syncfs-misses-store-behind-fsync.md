# Bug 3018: `syncfs` misses a write-back behind an `fsync`

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On 6.12, `syncfs` misses a store whose write-back is queued behind another process's `fsync`.

## Cause

`fuse_sync_writes` suspends the write-back of a file until its caller runs again. Only a recall and a space release waited for the lock of the inode, which
that caller holds.

## Fix

`follow_write_backs` passes that lock, then the [background queue](bug-3003-umount-loses-queued-write-back.md), and then waits for the WRITEs that
have arrived. Each save of several files, each change that may give access, and each space release uses it.

## Tests

`tests/reproducers/kernels/syncfs_misses_store_behind_fsync.py`, and `ASaveFollowsAWriteBackBehindAnFsync` in the kernel model.

## Cost

Such a call waits for the holder of that lock. If the daemon does not know that holder, and it is blocked, that takes 1 s.
