# Bug 67: a bind mount loses coherence once the original path is unmounted

Status: fixed.

Found by an independent tester (a model).

## Symptom

`lseek(SEEK_END)` returned old sizes, or blocked for good.

## Cause

Refreshes and lookups of the daemon used the original mount point. They found no inode there, or one
of the underlying file system with the same number.

## Fix

`MountLocator` compares the device number of each candidate. It tries the mount point, the other
mounts of the daemon and the caller, their working directories and descriptors, and the mounts of
all other namespaces. Root opens a file handle through any directory that it finds, so a covered
mount point works too.

## Tests

`tests/reproducers/mount/bind_mount_alone_loses_coherence.py` passes.

## Cost

Without the original mount point, each refresh reads mount tables.
