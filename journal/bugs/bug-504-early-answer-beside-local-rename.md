# Bug 504: a directory keeps its old path while its mount renames another one

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

`getcwd` was old after another mount's rename had returned, without any fault.

## Cause

To avoid a deadlock, a watcher answered after 200 ms whenever one of its own calls waited for watchers, even if its
lookup was only waiting for a lease.

## Fix

Only the time in which the daemon holds none of its own requests counts, and the limit is 0.4 s. The fix of bug 391
also removes most such waits, and alone let the script pass.

That limit now applies only if the waiting call holds a lock that the lookup can need: that of a directory on the old or new
path, or the kernel's lock on renames between directories. On an overloaded machine, a lookup beside an unrelated rename could
take longer without being blocked.

## What remains

If both mounts move a directory that the other uses, each holds the lock that the other's lookup needs. One of them
must return first, and `getcwd` is old until the other has. A restart would release those locks, but both renames are
already committed. Excluding that takes a cluster-wide lock, behind which a cut office would block all such renames.

## Tests

`WatchingMounts.ConcurrentMovesReachTheOtherKernelBeforeTheyReturn` shows what remains deterministically, in the kernel model.

`tests/reproducers/programs/concurrent_renames_leave_old_parent.py` passes. With `--between-directories` it is an expected failure.

## Cost

The remote rename waits longer for a slow watcher. Not measured.

## Limit

In Linux 6.12, each kernel takes `s_vfs_rename_mutex` in `lock_rename` (`fs/namei.c`) before its daemon receives the RENAME, and
`__d_unalias` (`fs/dcache.c`) needs it. So whichever rename returns first, the other kernel cannot have applied it, even with a
cluster-wide lock, unless its own call fails or uses its one restart.
