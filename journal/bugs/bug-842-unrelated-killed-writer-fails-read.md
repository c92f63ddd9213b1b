# Bug 842: a killed writer of an unrelated file makes reads fail

Status: fixed.

Found by an independent tester (a model).

## Symptom

A process was killed while its `pwrite` waited for an inode's lock on a cut mount. On a healthy mount of the same machine, reads of
other files then failed with `EIO`, if a local process wrote them and another mount appended to them. That broke X1. A random
workload with kills and no cut also got `SIGBUS` from loads and stores, and a short read; it was not rerun with the fix.

## Cause

`follow_killed_write` scans every thread of the machine, and did not check which file a thread writes. So any killed thread that
stayed uninterruptible in a `write` through `O_RDWR` counted as stalled on the fill, which then failed.

## Fix

The scan omits a thread whose destination has another inode number in `fdinfo`. The fix of
[bug 841](bug-841-killed-writer-starves-read.md) also omits each thread that waits for the lock in a write of FUSE.

## Tests

`tests/reproducers/programs/unrelated_killed_writer_fails_read.py` failed 6 of 6 runs without both fixes. It passes with both, and
passed one run with only the comparison of inode numbers.

## Cost

The scan reads up to four more files of `/proc` per killed thread. A killed thread still counts if the daemon cannot read its call,
or if it writes to a file system that can forward the write: overlayfs, aufs, eCryptfs or another FUSE type.
