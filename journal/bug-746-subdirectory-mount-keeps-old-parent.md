# Bug 746: a directory that leaves a `subdir=` mount keeps its old parent

Status: open.

Found by an independent tester (a model).

## Symptom

After another mount moved a working directory out of the subdirectory, `..` and `getcwd` kept the old parent. So
`rm -rf ../output` deleted saved files of the tree that it had left.

## Cause

By the code, `Coherence::update_path` succeeds without a move if the new path is not beneath the root of the mount.

## Attempts

None was made, for lack of time. A lookup of the old path should unhash the dentry, as in the prototype for bug 664.

## Tests

`tests/reproducers/mount/subdir_mount_keeps_old_parent.py` is an expected failure.
