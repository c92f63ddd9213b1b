# Bug 3075: remount fails while container runs

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`mount` failed after `umount` while a container held the old mount, or after `umount -l` while a process used it.

## Cause

The old daemon keeps the lock of the state directory, and the package's helper has one state directory per mount point.

## Fix

A daemon records its mount point in the state directory. If the lock stays held for 10 s by a daemon of the same mount point, or by one of an older release, the new daemon
uses the subdirectory `remount-N`. They share only the revocations (bug 3426). A later daemon deletes the caches of unused subdirectories.
Two mount points with one state directory are still refused, and the mount point is checked again after the wait.

## Tests

`tests/reproducers/mount/remount_fails_while_container_runs.py`, also with `--lazy`, and `StateDirectoryTest.*`.

## Cost

Such a mount takes 10 s, and starts with its own disk cache. A fixed `metrics=` address stays in use by the old daemon, so the mount fails with that error.
