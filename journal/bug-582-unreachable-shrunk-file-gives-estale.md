# Bug 582: reads of an unreachable file fail after another mount's truncation

Status: fixed.

Found by an independent tester (a model).

## Symptom

Without root, and after `umount -l` or with a root that the daemon may not search, each read of a hidden caller gave `ESTALE`.

## Cause

The fix of bug 24 refused the smaller size even for a file without an `O_RDWR` descriptor, which has no store to lose.

## Fix

For such a file the caller applies that size again. The next `open` waits for its thread.

## Tests

`tests/reproducers/mount/unprivileged_read_after_lazy_unmount_gives_estale.py` passes, also with `--closed-root`.

## Cost

The second remaining case of bug 24.
