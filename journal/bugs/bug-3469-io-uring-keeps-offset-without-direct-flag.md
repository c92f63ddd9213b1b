# Bug 3469: Linux 6.13 to 7.2 keep the offset of each io_uring call on a direct handle

Status: fixed.

Found by a developer (a model), in the fix of [bug 3221](bug-3221-direct-flag-from-fcntl-keeps-offset.md).

## Symptom

On Debian's Linux 6.17.13 and 7.2.9, io_uring writes at the offset of a plain `O_WRONLY` descriptor overwrote each other, and reads through `a+` repeated their data. No fault.

## Cause

These kernels call `fuse_direct_IO` for each asynchronous call on a direct handle, with or without `O_DIRECT`, and do not advance the offset. Linux 6.12 has
no such call without that flag, and 7.3 advances the offset.

## Fix

From Linux 6.13 to 7.2, the check of bug 3221 applies to every direct handle.

## Tests

`tests/reproducers/programs/io_uring_after_fcntl_repeats_offset.py --no-flag`. It shows the bug only on such a kernel, which `test.sh` does not run.
`scripts/run_on_kernel.sh` runs any Debian kernel that is unpacked into its cache; those two came from `trixie-backports`.

## Cost

On those kernels, io_uring cannot rewrite a range through `O_WRONLY`, nor read through `a+`. `O_RDWR`, or `O_DIRECT` in the `open`, avoids that.
Each direct read, and each direct write that is no append, reads the caller's system call and stack from `/proc`. That time was not measured.
A caller that still runs is polled after 20 µs; a reviewer (a model) noted that the first version waited 2 ms.
