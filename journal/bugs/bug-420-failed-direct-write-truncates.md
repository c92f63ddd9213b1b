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

The request of an untraceable caller equals that of `ftruncate`. But `do_truncate` first sends a GETXATTR,
which now confirms the kernel's size. A SETATTR to that size keeps the file's size, because it can take effect
at that GETXATTR. One to another size is no rollback if the kernel's size has stayed. In the remaining case, a
recent size of the kernel fails with `ESTALE`.

## Tests

`test_failed_asynchronous_write_removes_no_concurrent_append`, whose hidden case was an expected failure, and
`test_hidden_caller_truncates_to_a_former_size`.

## Cost

One read of `/proc` for a truncation to an outdated size. An untraceable `ftruncate` can fail with `ESTALE` if
another mount resizes the file between its two requests, and its size is one that the file has just had. The
random seeds of the kernel model excuse that error, and `RemoteChange.AHiddenThreadTruncatesToARecentSizeBesideAnAppend`
is its expected failure.

## What remains

By the code, a rollback is still accepted if its untraceable thread is preempted between reading the size and
sending the request, while another mount appends and a second local call confirms the new size. No test
reaches that: the kernel model has no `O_DIRECT`.

## Since the daemon needs root

Hidden callers are [refused](../root-only-daemon.md), and their test is deleted. By the code, `resolve_truncation_size` still cannot identify an
`IORING_OP_FTRUNCATE`, which can therefore get the same `ESTALE`. That was not run.

## Design for io_uring

This is no limit of FUSE. In Linux 6.12.124, `io_ftruncate` always runs on a worker. Its SETATTR equals that of `fuse_do_truncate`, because
`update_mtime` omits the time for a truncation through a descriptor. The daemon can still distinguish them in two ways. Neither is implemented.

| Method | Cost |
|---|---|
| Accept the request if the worker's stack has the frame `io_ftruncate`. | One more dependency on the name of a kernel function |
| Answer a worker's GETXATTR for the capabilities with a size. `setattr_prepare` then sends a REMOVEXATTR, and the same `fuse_do_setattr` sends the thread's next SETATTR. If that has a size, it is a truncation. A write's has none, and a rollback has no `ATTR_KILL_PRIV`. | Three more requests for each write of a worker |

The second method shares its REMOVEXATTR with the design for [bug 1090](bug-1090-waiting-truncation-keeps-stale-mapping.md). Either makes `announced_size_bytes`
and `kept_size_bytes` unnecessary for workers. A test can hold the inode's lock, which `do_truncate` takes between its two requests, while another mount appends.
