# Bug 420: a failed direct write truncates another mount's appends

Status: fixed.

Found by a developer (a model) who read the kernel's source.

## Symptom

An `io_submit` write failed with `EFAULT`, and the file lost a concurrent append of another mount.

## Cause

After a failed extending write, `fuse_direct_IO` sends a SETATTR with the kernel's size, which may be
outdated.

## Fix

The daemon refuses a truncation to such a size if the system call or the kernel stack of its thread shows a write. The kernel ignores the error.

For callers without a readable stack, it also compared that size with the one at the last GETXATTR. That gave a false `ESTALE` to an `IORING_OP_FTRUNCATE`
beside another mount's resizes. A daemon that cannot read stacks now [refuses to start](../root-only-daemon.md), and in Linux 6.12.124 only `fuse_direct_IO` calls
`fuse_do_truncate`. So the existing check for that frame is exact, and the comparison is deleted with its two tables.

## Tests

`test_failed_asynchronous_write_removes_no_concurrent_append` and `test_caller_truncates_to_a_former_size`.
`RemoteChange.AnIoUringWorkerTruncatesToARecentSizeBesideAppends` gets `ESTALE` with the comparison.

## Cost

One read of `/proc` for a truncation to an outdated size.
