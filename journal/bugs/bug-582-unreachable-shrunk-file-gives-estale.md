# Bug 582: reads of an unreachable file fail after another mount's truncation

Status: unreachable.

Found by an independent tester (a model).

## Symptom

Without root, and after `umount -l` or with a root that the daemon may not search, each read of a hidden caller gave `ESTALE`.

## Cause

The fix of bug 24 refused the smaller size even for a file without an `O_RDWR` descriptor, which has no store to lose.

## Failed attempt

For such a file the caller applied that size again. Beside a `stat`, its reads then returned zeros beyond the end; see
[bug 24](bug-024-shrink-then-growth.md). The daemon cannot see whether the kernel has ignored a reply without reaching the
inode, so the change was undone in favor of the error.

## Tests

`tests/reproducers/mount/unprivileged_read_after_lazy_unmount_gives_estale.py` is an expected failure. It also fails with
`--closed-root`.

## Cost

Those reads fail until the last `close` of the file.

## Resolution

A daemon without root is [refused](../root-only-daemon.md). Root reaches the file through the descriptors of the caller, so the script passes
as `tests/reproducers/mount/read_after_lazy_unmount_gives_estale.py`.
