# Bug 3047: snapshots can be created, but not read

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`snapshot create` succeeds, but no command can read a snapshot. Its help names one that does not exist. It holds space and causes
`ENOSPC`.

## Cause

The subcommand was registered, and the only gate on the servers was format version 4, which a cluster reaches by itself.

## Fix

`ShardNodeOptions::may_create_snapshots` is off, and only the simulator sets it. Without it the root shard refuses a creation and a schedule, and a stored
schedule does not run. The command line keeps `list` and `delete`. Raising `kSnapshotFormatVersion` was rejected: it would also refuse `delete`, and the next
format version would turn snapshots on again.

The other unfinished parts are off too. A mount has no control command `job`, and refuses `transport=io_uring`. The servers refuse `content_source` and a new
`origin_inode_id`. An unchanged one passes, because a mount repeats what 0.4.0 may have stored, and a rejection would discard its epoch.

## Cost

None.

## Tests

`tests/reproducers/operator/snapshot_command_is_enabled.py`; `ServersOnlyListAndDeleteStoredOnesByDefault`; `EachDefectIsRejectedWithItsReason`; `test_stored_snapshots_can_be_deleted`; `tests/cluster/test_manual.py`.
