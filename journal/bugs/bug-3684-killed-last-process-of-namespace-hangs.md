# Bug 3684: a killed daemon never exits if it is the last process of its mount namespace

Status: fixed.

Found by a developer (a model) of the io_uring transport, and shown by another one on Linux 6.12.

## Symptom

The daemon runs in a container, and it and its watchdog are killed. The last of them stays in `fuse_send_destroy`, and no signal ends it.
A kill of the daemon alone, or of the container's process 1, did not show it.

## Cause

An exiting process queues the release of its files and then the unmount of its namespace, and the kernel runs that work in reverse order. So the unmount
waits for the reply to DESTROY while the FUSE device is still open.

## Fix

The daemon and the watchdog each hold a descriptor of their mount namespace. Its release queues the unmount, which then follows the release of all their files.

## Tests

`tests/reproducers/kernels/killed_last_process_of_namespace_hangs.py`, also with `--watchdog-last`, fails without the fix. It runs only in a guest, because the
failure left a process that an abort of the connection did not free. So it has not run on Linux 7.3.

Both variants of its first version passed on Linux 6.12 with a build that opened no such descriptor, because they did not check which process was the last. The script now
stops the daemon, runs it without an unmount hook, and requires that one process remains in the namespace. Both variants then failed with that build.

## Cost

One descriptor in each of the two processes.
