# Bug 3645: `suspend` does not name the locked file that keeps its session

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The error said only that the mount holds a file lock.

## Cause

The client knows the inode, and only the kernel's names give its path.

## Fix

The client's error ends with one locked inode, which the control handler replaces with its path in the mount.

## Tests

`tests/reproducers/mount/suspend_omits_locked_file.py`

## Cost

None.
