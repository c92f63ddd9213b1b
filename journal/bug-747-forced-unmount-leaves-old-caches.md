# Bug 747: `umount -f` of a busy mount leaves outdated caches

Status: open.

Found by an independent tester (a model).

## Symptom

After another mount's write and `close`, `read`, `stat`, `sendfile` and loads returned the old state without an error.

## Cause

By the code, the daemon releases its leases once the connection is aborted, although no invalidation can reach the kernel.

## Attempts

None was made, for lack of time. Keeping the leases until the kernel's timeouts end should fix `read` and `stat`.

## Tests

`tests/reproducers/mount/forced_unmount_leaves_old_caches.py` is an expected failure.
