# Bug 3070: sleep hook blocks system suspend

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After the sleep hook, any call on the mount waits where the kernel cannot freeze it, so the machine stays awake.

## Cause

After the end of the session, calls waited for `resume` or for 30 s, and the freezer gives up after 20 s. With NetworkManager, the
session also ended just before the link stopped.

## Fix

The first call that needs a session opens one. `suspend` holds no call, and ends the session only right after a reply of the
servers. The network hook runs `suspend --keep-session`, which only saves and retains, so the cache answers calls until the machine
sleeps.

## Tests

`tests/reproducers/mount/sleep_hook_blocks_system_suspend.py`

`Suspend.KeepsAnOpenFileIfACallOpensASessionBeforeTheSleep`, `Suspend.ServesCachedCallsAfterTheLinkHasStopped`

In one QEMU guest with Linux 6.12 and `pm_test=freezer`, two suspends beside a process that polled `stat` both froze all tasks. No suspend
through systemd or NetworkManager was run.

## Cost

A machine sleeps with its session if NetworkManager stops its link first, if it holds a file lock, or if a program uses the mount
after the hook. Other mounts' conflicting calls then wait for the expiry, at most 25 s after the sleep began. Without a link, the
hook takes 3 s.
