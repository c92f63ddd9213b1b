# Bug 3963: a mount starts although its last unmount would lose mapped stores

Status: fixed. It was the remainder of [bug 3660](bug-3660-umount-without-loop-device-loses-store.md).

Found by a developer (a model).

## Symptom

Before Linux 6.16, a mount with `sync=ignore` and without a loop device only logged a warning if a security policy refused its further mount. It then had bug 3660.

## Cause

The daemon ignored that failure.

## Fix

The mount fails, and names both remedies.

## Tests

`tests/reproducers/kernels/mount_without_retained_mount_succeeds.py`, with a seccomp filter. It fails without the fix on Linux 6.12.

## Cost

Such a mount no longer starts. A policy that refuses every detached mount has already prevented it.
