# Bug 58: a lost lock goes unreported

Status: partly fixed.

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

## What remains

A load from a mapping, or a `sendfile`, of cached pages sends no request and is not refused.
`tests/reproducers/sharing/lost_lock_holder_reads_cached_pages.py` is the expected failure for `sendfile`.

## Tests

`tests/reproducers/sharing/lost_lock_goes_unreported.py` showed the bug on 0.2.0 for the tester, and passed in
one run with the fix.

## Cost

One request per `read` on the mount, until the holder closes the file.

## Limit

In Linux 6.12, `fuse_splice_read` (`fs/fuse/file.c`) calls `filemap_splice_read` without checking attributes, and `filemap_fault`
sends no request for a cached page. Descriptors of one inode share its pages, so refusing the holder would refuse every other
process that has the file open.
