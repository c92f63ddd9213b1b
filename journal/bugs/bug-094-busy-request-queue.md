# Bug 94: steady requests block a recall until the session expires

Status: fixed.

## Found

By an independent tester (a model). Beside 64 processes that read their own files with `O_DIRECT`, another mount's read
waited 49 s, and the session lost its locks.

## Cause

Before it answers a recall of written pages or of a lock, the daemon must have seen the write-backs and RELEASE requests
that the kernel has queued. It waited until the kernel's queue was empty, which steady callers prevent.

## Fix

The daemon sends `FUSE_NOTIFY_RETRIEVE` for zero bytes of the file. The kernel appends its answer to the same queue, so
only earlier requests delay it. `read_cached_data` had the same wait, and now waits for its own answer.

## Test

`tests/reproducers/mount/busy_request_queue_expires_session.py` fails on 7081d8a. With the fix, its five reads took 0.1 to 0.4 s.

## Cost

One notification and one request for each write-back of a file that is open with `O_RDWR`, and for each recall of a held lock.
