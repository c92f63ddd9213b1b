# Bug 69: a lookup of a renamed directory's old name detaches the mounts beneath it

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

After another mount's rename and a lookup of the old name, a bind mount beneath the directory was
gone and `getcwd` gave `ENOENT`.

## Cause

A revalidation that does not return the dentry's inode makes the kernel call `d_invalidate`,
wherever that dentry is by then. Only `ENOMEM` and `EINTR` avoid that, and they reach the program.

## Fix and cost

Those of bug 70: the dentry has moved when the rename returns.

## What remains

Some lookups of the old name that start before the rename has returned; see bug 500.

## Tests

`tests/reproducers/mount/remote_rename_detaches_mounts_and_cwd.py` passes.

## Limit

See [bug 500](bug-500-lookup-during-rename-detaches-mounts.md#limit).

## Test of what remains

That of bug 500.
