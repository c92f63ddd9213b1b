# Bug 747: `umount -f` of a busy mount leaves outdated caches

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

After another mount's write and `close`, `read`, `stat`, `sendfile` and loads returned the old state without an error.

## Cause

The daemon released its leases once the connection was aborted, although no invalidation could reach the kernel.

## Fix

While the connection is aborted and its superblock exists, an invalidation completes only after the timeouts of all
replies. That delays recalls and the close of the session. The daemon still flushes, and then exits without closing the
session if the mount stays in use. The superblock exists for as long as the connection has files in `fusectl`.

Since 0.4.1, the package's helper runs `epochfs abort` before a forced unmount. It fails all requests and drops all pages, within 2 s.
`test_a_forced_unmount_leaves_no_pages_to_open_files` in `tests/cluster/test_package.py` checks that.

## What remains

Without that helper, `sendfile` and loads from a mapping still return old pages. Pages have no timeout, and the kernel rejects every
notification after an abort (`fuse_notify`). Keeping the leases until the last user exits would block other mounts without
limit.

A daemon without root cannot detect the case unless `fusectl` is mounted.

## Tests

`tests/reproducers/mount/forced_unmount_leaves_old_caches.py` with `--timed-caches` checks `read` and `stat`. It failed
before and passes. Without that option it is an expected failure.

## Cost

After `umount -f` of a busy mount, other mounts wait for its leases as after a crash, and the daemon exits about 5 s later.
Each recall takes one `poll` call, and each reply with a timeout reads the clock once more.

## Limit

`fuse_umount_begin` (`fs/fuse/inode.c`) aborts the connection without a request, so the daemon cannot act first. Recent kernels
then reject every notification in `fuse_dev_do_write` (`fs/fuse/dev.c`). Linux 6.12 has no such check; the script was not run
there.

An attempt evicted the pages without notifications, as the daemon could through `pidfd_getfd` and `process_madvise`. After the abort, `POSIX_FADV_DONTNEED` and `MADV_PAGEOUT`
removed a page with one mapping on Linux 7.3. A page with two mappings and a locked page kept their old data. That leaves each shared library and forked program, so it was not built into the daemon.
The accounting file of bug 3019 does not help, because the kernel closes it after the abort.
