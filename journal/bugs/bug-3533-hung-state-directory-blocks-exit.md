# Bug 3533: a daemon cannot exit while the disk of its state directory hangs

Status: open. It is the remainder of [bug 115](bug-115-hung-state-disk.md).

Found by an audit of this journal (by a model), and shown by a developer (a model).

## Symptom

`umount` returns, but the daemon stays until the disk continues. By the code, a start waits too.

## Cause

It clears its `session` file after the flush. Two of its threads slept uninterruptibly in that file system, and Linux ends no process with such a thread.
Only a separate process for all files of the state directory would avoid that. It was not tried.

## Tests

`tests/reproducers/faults/hung_state_directory_blocks_exit.py` is the expected failure.
