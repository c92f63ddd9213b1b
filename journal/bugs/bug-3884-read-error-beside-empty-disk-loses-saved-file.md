# Bug 3884: a passing read error beside an empty or lost disk loses saved data silently

Status: fixed. It came from the fix of bug 3067, and no release had it.

Found by an independent tester (a model).

## Symptom

One of three replicas misses a save. The second gets an empty disk, or is declared lost, and the log of the third gives `EIO` during its start. The outdated replica leads,
the file gives `ENOENT`, and the intact log stays in `damaged/`.

## Cause

`Recovery::find_data_loss` refused only a majority that had retired its logs. An empty, old or lost disk did not count towards it.

## Fix

If a voter has retired a log with entries, every voter that is incomplete or lost counts. The shard then waits until that log moves back, or for the operator.
A reply of 0.4.0 with a stale flag ([bug 3688](bug-3688-logs-refilled-by-old-release-stop-shard.md)) no longer counts, because it would now stop a shard with one empty disk.

## Tests

`tests/reproducers/faults/read_error_beside_empty_disk_loses_saved_file.py`, also with `--declare-lost`, and `RaftRecoveryWithAnOutdatedMember.RetiredLog*`.

## Cost

With lasting damage in one log beside such a disk, the shard waits for the operator even if the third replica is current. So it does if another log has lost only its first records.
Both exceed the fault limits.
