# Bug 500: a lookup during another mount's rename detaches a mount

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

A `stat` of the old name, before the `rename` had returned, unmounted a tmpfs beneath the directory.

## Cause

That of bug 69. `fuse_dentry_revalidate` keeps its dentry only for a reply with the same inode, `ENOMEM` or `EINTR`.

## Fix

If a known directory has lost its name, the lookup first compares the names beneath it with those of all mount points. After a
match it waits until the dentry has moved. It then returns the old inode without timeouts, and the GETATTR that follows
restarts the call, which now finds the right answer.

Failing all other calls with `EINTR` was undone; see bug 586. Delaying the lookup alone does not help: `d_invalidate` then drops the dentry under its new name.

## What remains

The mounts are still detached by a hidden caller, by a call such as `rmdir`, `mkdir` or `statfs` of the old name itself or through a symlink, by a call
that has already restarted or repeats one that did, and by a lookup that arrives while the dentry is moving. They are also detached if the daemon
cannot read their mount table or reach the new path.

Since [bug 3036](bug-3036-realpath-during-remote-rename-detaches-mounts.md), most of those calls fail with `EINTR` instead.

## Tests

`tests/reproducers/programs/lookup_during_remote_rename_detaches_mounts.py` passes. All cases of
`test_a_use_of_the_old_name_during_a_rename_keeps_the_mounts` failed before. Six pass, and those of `statvfs` are expected failures.

## Cost

One scan of the mount tables in `/proc` for the first lookup of each known directory that another mount has moved or removed.

## Limit

In Linux 6.12, `fuse_dentry_revalidate` (`fs/fuse/dir.c`) keeps a dentry only for the same node id, `ENOMEM` or `EINTR`. After the
right answer, `lookup_fast` (`fs/namei.c`) calls `d_invalidate` (`fs/dcache.c`), which detaches the mounts wherever the dentry is
by then. A revalidation and a new lookup send the same request.

With the fix of bug 3036, `statvfs` still detached the tmpfs in one of two runs of the stage `cluster`. That was not traced, so its test keeps the expected failure of 0.4.0.
