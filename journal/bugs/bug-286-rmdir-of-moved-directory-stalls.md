# Bug 286: a mutation of a moved directory stalls on an unprivileged mount

Status: fixed.

Found by an independent tester (a model).

## Symptom

`rmdir` or `rename` of a directory that another mount had moved took 19 s.

## Cause

The call held the lock of the parent when it met the fence for its restart. Without the kernel
stack, the daemon took it for that restart.

## Fix

Without the stack, the last name of such a call is a placeholder at once, which needs no fence.

## Tests

`tests/reproducers/mount/unprivileged_rmdir_of_moved_directory_stalls.py` passes.

## Cost

Such a call does not notice a mount point on the moved directory.
