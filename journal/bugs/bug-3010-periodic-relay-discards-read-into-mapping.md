# Bug 3010: the relay drops all writable mapped pages every 5 s

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On 6.1 and 6.12, the sync relay drops all writable mapped pages every 5 s, which loses a direct read into a mapping. No fault. It
is bug 513 again.

## Cause

Each write of the relay's device wrote the mapped pages back by dropping them, including pinned ones.

## Fix

`sync` and `syncfs` have already started that write-back, and the periodic write has no caller. So the relay only
[waits for the started write-backs](bug-3018-syncfs-misses-store-behind-fsync.md).

## Tests

`tests/reproducers/kernels/periodic_relay_discards_read_into_mapping.py`, and `ASaveFollowsAllQueuedWriteBacks` in the kernel model.

## Cost

None.
