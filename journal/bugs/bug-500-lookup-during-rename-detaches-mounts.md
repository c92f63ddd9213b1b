# Bug 500: a lookup during another mount's rename detaches a mount

Status: fixed, except for a limit of FUSE.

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

[Bug 595](bug-595-calls-during-exchange-detach-mounts.md) has the fixes for revalidations that arrive late. `statfs` restarts at its STATFS, and so does a call with the registers of one that has restarted.

## What remains

A call that may send no further request, such as `mkdir`, `readlink` or `chmod` of the old name itself, fails with `EINTR` until the dentry has moved; see
[bug 3036](bug-3036-realpath-during-remote-rename-detaches-mounts.md). The mounts are detached if the daemon cannot read their mount table or reach the new path.

## Tests

`tests/reproducers/programs/lookup_during_remote_rename_detaches_mounts.py`, and all cases of `test_a_use_of_the_old_name_during_a_rename_keeps_the_mounts`,
which accept neither `EINTR` nor a detached mount.

## Cost

One scan of the mount tables in `/proc` for the first lookup of each known directory that another mount has moved or removed.

## Limit

In Linux 6.12, `fuse_dentry_revalidate` (`fs/fuse/dir.c`) keeps a dentry only for the same node id, `ENOMEM` or `EINTR`. After the
right answer, `lookup_fast` (`fs/namei.c`) calls `d_invalidate` (`fs/dcache.c`), which detaches the mounts wherever the dentry is
by then. A revalidation and a new lookup send the same request.

## Test of what remains

`tests/reproducers/programs/old_name_above_mount_gives_eintr.py` is an expected failure, and a race. It showed the `EINTR` in 12 of 12 runs, and its control passed.
