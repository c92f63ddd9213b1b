# Bug 420: a failed direct write truncates another mount's appends

Status: partly fixed.

Found by a developer (a model) who read the kernel's source.

## Symptom

An `io_submit` write failed with `EFAULT`, and the file lost a concurrent append of another mount.

## Cause

After a failed extending write, `fuse_direct_IO` sends a SETATTR with the kernel's size, which may be
outdated.

## Fix

The daemon refuses a truncation to such a size if the system call or the kernel stack of its thread shows
a write, or if that thread's last WRITE has failed. The kernel ignores the error.

## Tests

`test_failed_asynchronous_write_removes_no_concurrent_append`.

## Cost

One read of `/proc` for a truncation to an outdated size.

## What remains

A write that fails without a request, as with an invalid buffer, if the caller is untraceable, or if it
uses io_uring and the daemon has no root. Its SETATTR equals that of an `ftruncate`. A case of that test
is an expected failure. Requiring the GETXATTR that precedes each real truncation was written but not run.
