# Bug 3409: beneath a bind mount, each `open` through io_uring in a moved directory gives `ESTALE`

Status: fixed.

Found by an independent tester (a model), in the fixes for 0.4.1. No release has it.

## Symptom

The path had no `..`, and each repetition failed.

## Cause

The daemon's lookup of the new path stopped at the bind mount, so the dentry never moved. The paths of io_uring are unknown, and so may contain `..`.

## Fix

That of [bug 3402](bug-3402-mkdir-unmounts-moved-mount-point.md).

## Cost

That of bug 3402.

## Tests

`tests/reproducers/programs/io_uring_open_beneath_bind_mount_gives_estale.py`
