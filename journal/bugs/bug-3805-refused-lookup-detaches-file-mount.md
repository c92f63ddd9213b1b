# Bug 3805: a refused lookup detaches a bind mount on a file

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On Linux 6.1 and 6.12, a `stat` that got its correct `EACCES` detached root's bind mount on that file.

## Cause

The fix of [bug 3038](bug-3038-refused-lookup-detaches-mounts.md) covered only directories.

## Fix

It covers each name with a known dentry.

## Tests

`tests/reproducers/kernels/refused_lookup_detaches_file_mount.py`

## Cost

Each failed lookup of a known file reads the mount tables. It gives `ENOMEM` if a mount point on epochfs has that name.
