# Bug 3840: `syncfs` succeeds after a discard if the daemon cannot fork or reach its mount

Status: fixed.

Found by a reviewer (a model) in the change for [bug 3471](bug-3471-mount-start-hangs-in-guest.md), and shown by a developer (a model).

## Symptom

On Linux 6.12, four of six concurrent calls of `syncfs` succeeded after a discard while the daemon's cgroup was at `pids.max`. After `umount -l`, five did.
Linux 6.1 failed all six in both cases.

## Cause

The error that reaches each descriptor needs a failed write-back of an `ErrorFile` (bug 3008). That needed a path to the mount, descriptors and a `fork`, and
the relay ignored a failure of any of them.

## Fix

The child process that stores, `syncfs-error`, starts with the relay and stays. If it is killed, each failed save forks a temporary one.

The relay also checks that the write-back has failed. If it has not, for any reason or after `kOwnCallTimeout`, the daemon fails the write-back that it has left unanswered for the case of its death
(bug 3009). That takes only a reply. `recover` starts another such write-back.

That reply reports one error to each descriptor, like ext4. [Bug 3964](bug-3964-repeated-syncfs-on-detached-mount.md) was the remainder.

## Tests

`tests/reproducers/kernels/concurrent_syncfs_hides_discard.py` with `--process-limit` and with `--detached`. Both fail without the fix on Linux 6.12.

## Cost

One more sleeping process for each writable mount with a relay. A failed save no longer forks.
