# Bug 69: a lookup of a renamed directory's old name detaches the mounts beneath it

Status: open.

Found by an independent tester (a model).

## Symptom

After another mount's rename and a lookup of the old name, a bind mount beneath the directory was
gone and `getcwd` gave `ENOENT`.

## Cause

A revalidation that does not return the dentry's inode makes the kernel call `d_invalidate`,
wherever that dentry is by then. Only `ENOMEM` and `EINTR` avoid that, and they reach the program.

## Attempts

None was built. The daemon would have to move the dentry before any lookup of the old name, which is
also the fix of bug 70.

## Tests

`tests/reproducers/mount/remote_rename_detaches_mounts_and_cwd.py` is an expected failure.
