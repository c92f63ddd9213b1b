# Bug 500: a lookup during another mount's rename detaches a mount

Status: open.

Found by an independent tester (a model).

## Symptom

A `stat` of the old name, before the `rename` had returned, unmounted a tmpfs beneath the directory.

## Cause

That of bug 69. `fuse_dentry_revalidate` keeps its dentry only for a reply with the same inode, `ENOMEM` or `EINTR`.

## Attempts

None was built, because no reply is right. Delaying the lookup until the dentry has moved does not help:
`d_invalidate` then drops it under its new name. The two errors reach the program, and the old inode is a wrong answer
once another call has seen the rename.

## Tests

`tests/reproducers/programs/lookup_during_remote_rename_detaches_mounts.py` is an expected failure.
