# Bug 3469: some kernels after 6.12 may keep the offset of each io_uring call on a direct handle

Status: open.

Found by a developer (a model), in the fix of [bug 3221](bug-3221-direct-flag-from-fcntl-keeps-offset.md).

## Symptom

Not observed, because no such kernel was available. By the source, io_uring writes at the offset of a plain `O_WRONLY` descriptor overwrite each other there, and reads through `a+` repeat their data.

## Cause

A version of `fs/fuse/file.c` between 6.12 and 7.3 calls `fuse_direct_IO` for each asynchronous call, with or without `O_DIRECT`, and does not advance the offset. The first and last affected versions are unknown.

## Fix left to try

Apply the check of bug 3221 without its condition on `O_DIRECT`. That would refuse each rewrite through io_uring on those kernels, so it needs a test there.

## Tests

None.
