# Bug 3463: concurrent `syncfs` calls on one descriptor share one error

Status: a limit.

Found by a developer (a model), in the fix of [bug 3008](bug-3008-concurrent-syncfs-hides-discard.md).

## Symptom

On Linux 6.1 and 6.12, six processes that had inherited one descriptor waited in `syncfs` during a discard. Five succeeded.

## Cause

`syncfs` has two sources of errors. That of the device reaches one caller, and that of the file system reaches one caller for each open file description. ext4 has the same rule.

## Why it stays

All callers that wait for one write of the relay return without another request, so the daemon cannot set either error again between them.
Each error is one flag or one cursor that its first reader consumes.

On a detached mount, callers that have only regular files open also share one error in a repeated call; see [bug 3964](bug-3964-repeated-syncfs-on-detached-mount.md). That case is not proven to be unavoidable.

## Attempts

The branch `attempt-3463` sets the error of the file system in a loop for 1 s from each failed write. Five of six callers still succeeded, in two runs on Linux 6.12 and one on 6.1.

## Tests

`tests/reproducers/kernels/concurrent_syncfs_hides_discard.py --shared`, and with `--detached --repeat --file`, are expected failures.
