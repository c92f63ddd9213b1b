# Bug 870: a cached write never returns beside other mounts' changes

Status: fixed.

Found by an independent tester (a model).

## Symptom

Processes on four mounts write, truncate, punch, `chown` and rename the same files, without a fault. Rarely, a `pwrite` through an
`O_RDWR` descriptor does not return. One waited for three minutes, until its run was stopped. Other mounts' calls on the file block
too, because the mount does not answer its recall. That breaks G24: the session stayed active for two minutes, until the load on other
files ended. The write was still blocked in the next session.

## Cause

That of [bug 840](bug-840-write-to-set-id-file-deadlocks.md). In each of three hangs that were examined, the daemon held the WRITE, and
its own `statx` slept directly in `fuse_update_get_attr`.

The session did not expire, because `RecallTracker` counts each commit or release of the session as progress on all its recalls.
That is unchanged.

[Bug 704](bug-704-recall-stalls-beside-racing-calls.md) may have the same cause.

## Fix

That of bug 840.

## Tests

`tests/reproducers/core/cached_write_hangs_beside_remote_changes.py` is a race. It hung in 3 of 6 runs before the fix, and passed in
10 of 10 after it.
