# Bug 117: callers can hang if the watchdog is killed with the daemon

Status: a limit.

## Found by

The project's own journal listed it as a limit.

## How it showed

On Linux 6.1, before the watchdog existed, a thread and two callers survived `SIGKILL`; see
[process-rules.md](../process-rules.md). One attempt on Linux 7.3, with three blocked `mkdir` calls and both
processes killed, did not hang. A mount without root and without a watchdog did, twice, when it was killed during a
cut while a thread of the daemon waited for its own GETATTR.

## Cause

A thread that sends an invalidation can wait for a lock whose holder waits for a reply. Its `write` keeps
the FUSE device open, and the kernel aborts a connection only when the last device is released.

## Failed attempts and rejected options

Clones of the device failed earlier. Only a surviving process can abort the connection. A watchdog that
leaves its cgroup would evade the service manager and its limits, and would still die with a PID
namespace, so it was not built. `umount -f` frees the callers.

In Linux 6.1, `fuse_reverse_inval_entry` takes the lock of the directory uninterruptibly, within a `write` to the
device (`fs/fuse/dir.c`). `fuse_dev_release` ends the queued requests only for the last device (`fs/fuse/dev.c`).
Every other call of `fuse_abort_conn` needs a running process. The request timeout of later kernels would also
abort a healthy mount whose calls wait for a cut office.

## Tests

One case of `test_the_watchdog_aborts_a_connection_that_outlives_the_daemon` in
`tests/cluster/test_daemon_process.py` is an expected failure. Another holder of the device stands in for
the blocked thread.

## Limit

In Linux 6.12, `fuse_reverse_inval_entry` (`fs/fuse/dir.c`) still takes the directory's lock uninterruptibly, and
`fuse_dev_release` (`fs/fuse/dev.c`) aborts only with the last device. Once all its processes are killed, a daemon can do nothing.
