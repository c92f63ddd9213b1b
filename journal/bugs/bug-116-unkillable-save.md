# Bug 116: an exiting writer on an isolated mount survives `SIGKILL`

Status: a limit.

## Found by

An independent tester (a model).

## How it showed

The process stays in `fuse_flush` under `do_exit` until the mount reaches its edges or the servers. By
the code, `sync` and `syncfs` with `sync=relay` do the same.

## Cause

Linux drops every signal to an exiting process (`prepare_signal` returns false for `SIGNAL_GROUP_EXIT`),
so neither an INTERRUPT nor `/proc` shows it. A wait for the write-back of a block device is
uninterruptible.

In Linux 6.1, that check precedes any change of the pending signals (`kernel/signal.c`), and `do_exit` closes the
files before `exit_notify` (`kernel/exit.c`). So the state of the thread is the same with and without the signal.

## Failed attempts and rejected options

Nothing was built. The daemon cannot tell a killed process from one that waits rightly, so it could only
fail every such FLUSH after a timeout. The kernel discards that error. `program > file` would then exit
with 0 although its output is unsaved, which is worse than the wait. `umount -f` frees the process.

## Tests

`tests/reproducers/sharing/exiting_writer_survives_sigkill.py` is an expected failure.

## Limit

In Linux 6.12, `prepare_signal` (`kernel/signal.c`) drops every signal once `SIGNAL_GROUP_EXIT` is set, before `exit_files` sends
the FLUSH (`kernel/exit.c`). So the kill leaves nothing that a daemon could observe.
