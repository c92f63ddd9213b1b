# Bug 760: an unused mount is busy beside another mount's renames

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

Another mount keeps renaming directories that this mount has looked up. Although no program uses this mount, 13 of 18 unmounts
failed with `EBUSY`. No data is lost.

## Cause

`KernelNotifier::look_up_path` holds an `O_PATH` descriptor of the mount while it moves a dentry, which takes
round trips.

## Fix

The package's helper of `umount` repeats the flush and the unmount for 2 to 3 s.

## What remains

`umount(2)`, `fusermount3 -u` and an `umount` that runs no helper can still fail.

## Failed attempt

A prototype walked a private clone of the mount (`open_tree`), which needs root. All 6 unmounts of the script succeeded. But
the clone keeps the superblock, so `umount` returns without a save, as in [bug 19](bug-019-umount-without-save.md). With
the daemon killed after a successful unmount, 1 of 4 runs lost a `mkdir`. That is worse than the error.

## Tests

In `tests/reproducers/mount`, `helper_does_not_retry_busy_unmount.py` failed before and passes.
`idle_mount_is_busy_beside_renames.py` is a race and an expected failure. With `--helper`, 12 of its 12 unmounts succeeded.

## Cost

The helper reports a mount that is really busy up to 3 s later, and flushes it repeatedly meanwhile.

## Limit

In Linux 6.12, only a lookup moves a dentry (`d_splice_alias` in `fs/dcache.c`), and a lookup holds a reference to a mount, which
`propagate_mount_busy` (`fs/pnode.c`) counts. Using another mount of the superblock is the failed attempt above.
