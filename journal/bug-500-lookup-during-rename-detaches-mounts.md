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

A call that may send no such GETATTR fails with `EINTR`, and so does one whose move stays blocked for 2 s. The kernel also
invalidates the dentry of an `rmdir` or `rename` that fails with `ENOENT`, so that call restarts first.

Delaying the lookup alone does not help: `d_invalidate` then drops the dentry under its new name.

## What remains

That `EINTR`, instead of `ENOENT` or a success: for hidden callers, and for calls such as `rmdir`, `mkdir` and `statfs` of the old
name itself. The mounts are still detached if the daemon cannot read their mount table or reach the new path, or if a lookup
stays unread in the kernel's queue during the whole move.

## Tests

`tests/reproducers/programs/lookup_during_remote_rename_detaches_mounts.py` passes. All ten cases of
`test_a_use_of_the_old_name_during_a_rename_keeps_the_mounts` failed before, and pass.
`test_a_statvfs_of_the_old_name_is_not_interrupted` is an expected failure.

## Cost

One scan of the mount tables in `/proc` for the first lookup of each known directory that another mount has moved or removed.
