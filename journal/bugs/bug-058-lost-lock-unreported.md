# Bug 58: a lost lock goes unreported

Status: fixed, except for a limit.

## Found by

An independent tester (a model).

## Symptom

The holder of a lost lock read half an update without `EIO`, and its reparented grandchild created a file.

## Cause

The kernel served the read from pages and attributes that another process had cached. While the opener lived,
only its current descendants counted as holders.

## Fix

While any descriptor has a lost lock, open files get no attribute timeout, so each `read` sends a request. A
process that shares the open file description with the opener, by `kcmp`, is a holder too.

Since 0.4.1, the daemon also drops each page of the locked file after its fill, unless the file is open with `O_RDWR`. Before, the holder read such a page for as long as it stayed cached.

## What remains

A load from a mapping, or a `sendfile`, of cached pages sends no request and is not refused. That needs a page between its fill and its drop, or an `O_RDWR` descriptor of
a process that has lost no lock. `tests/reproducers/sharing/lost_lock_holder_reads_cached_pages.py` is the expected failure for `sendfile`, and is now a race: 9 of 50 calls
got data, against all 50 before. With `--later` it passes.

A fanotify mark was not built. On Linux 7.3 it must precede the `open`, so every file would need one, and it misses loads.

## Tests

`tests/reproducers/sharing/lost_lock_goes_unreported.py` showed the bug on 0.2.0 for the tester, and passed in
one run with the fix.

## Cost

One request per `read` on the mount, until the holder closes the file. Meanwhile other processes get no page cache for that file: in one run each, reading 16 MiB
took 0.26 instead of 0.17 s, and 28 instead of 2 ms through a mapping.

## Limit

In Linux 6.12, `fuse_splice_read` (`fs/fuse/file.c`) calls `filemap_splice_read` without checking attributes, and `filemap_fault`
sends no request for a cached page. Descriptors of one inode share its pages, so refusing the holder would refuse every other
process that has the file open.
