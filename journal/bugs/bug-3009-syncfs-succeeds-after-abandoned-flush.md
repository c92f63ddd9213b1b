# Bug 3009: `syncfs` succeeds once the daemon is gone

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On 6.1 and 6.12, `syncfs` succeeds for lost changes once the daemon is gone.

## Cause

The daemon's exit wrote the relay's page successfully, whatever was saved. After its death, the first failed write left the page clean.

## Fix

The holder process shares the relay's connection and its unanswered request. Unless the daemon has saved everything, the holder takes over,
and fails each write until the file system is unmounted. It has an empty mount namespace, because the last process of a namespace unmounts
it, and would wait for its own reply.

For [concurrent callers](bug-3008-concurrent-syncfs-hides-discard.md), the daemon leaves one write-back of an `ErrorFile` unanswered. The abort of the connection
fails it, and the holder answers only after that.

## Tests

`tests/reproducers/kernels/syncfs_succeeds_after_*.py`, and `test_every_syncfs_fails_once_unsaved_changes_are_lost` in
`tests/cluster/test_sync_relay.py`.

## Cost

The kernel logs the failed periodic writes of the device until the dead mount is removed. The connection always has one waiting request.

[Bug 3464](bug-3464-syncfs-succeeds-after-holder-death.md) remains. The fix caused [bug 3460](bug-3460-write-back-deadlocks-new-mount.md).
