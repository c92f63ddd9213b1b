# Bug 3036: realpath during remote rename detaches mounts

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`realpath` or `mkdir -p` during a remote rename detaches the mounts beneath it. No fault. Extends 69, 500 and 595.

## Cause

A revalidation that could not be restarted, such as that of `readlink` or `mkdir`, got the true answer, so the kernel detached the mounts. A new lookup could also get the old inode, which moved
the dentry back to its old name.

## Fix

Only a lookup whose stack shows `fuse_dentry_revalidate` gets the old inode. One that cannot be restarted fails with `EINTR`, after which the kernel keeps the dentry. That needs a mount point whose
path within this file system has the old, the new or a temporary name of the directory, so the unrelated mount point of [bug 586](bug-586-stat-during-exchange-gives-eintr.md) causes no error. After a move has failed, the next lookup gets the
true answer.

## Tests

`tests/reproducers/programs/realpath_during_remote_rename_detaches_mounts.py`

## Cost

Those calls can give `EINTR` until the `rename` has returned.

## A regression

The first fix reopened bug 593: an `open` through a symlink got `EINTR`, because its path lacks the moved name. `link_path_walk` in the kernel stack now identifies an inner name.
