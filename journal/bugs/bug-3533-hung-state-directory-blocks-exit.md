# Bug 3533: a daemon cannot exit while the disk of its state directory hangs

Status: open. It is the remainder of [bug 115](bug-115-hung-state-disk.md).

Found by an audit of this journal (by a model), and shown by a developer (a model).

## Symptom

`umount` returns, but the daemon stays until the disk continues. By the code, a start waits too.

## Cause

It clears its `session` file after the flush. Two of its threads slept uninterruptibly in that file system, and Linux ends no process with such a thread.

## Why it stays

A write to a hung disk has no timeout and cannot be cancelled, and the disk can hang after any check. So each process that writes the log, the disk cache or the `session` file can remain.
A separate process for those files would remain in place of the daemon, and would have to keep the directory's lock so that its late writes cannot damage the next mount's files. It was not built.

A start must wait. Without the file `revocations`, the mount could trust a revoked server.

## Tests

`tests/reproducers/faults/hung_state_directory_blocks_exit.py` is the expected failure.
