# Bug 562: a restore replays a later secret without its `chmod`

Status: fixed.

Found by an independent tester (a model).

## Symptom

After the documented restore, any user could read a file that was saved after the backup, beneath a directory that had been
closed first.

## Cause

The writer's mount filled the emptied edges again before it reached the servers. Their recovery committed those epochs,
although the client had used a state that they lacked.

## Fix

An edge returns the client's history position with the epochs, and a recovery ignores them unless the shard contains that
position. Mounts and edges before 0.3.0 report none, and are now refused. After [`epochfs restore`](../cluster-ids.md), no session of the backup is recovered at all.

## Tests

`tests/reproducers/operator/restore_replays_secret_without_chmod.py` was an expected failure, and passes. So does
`Restore.RecoveryIgnoresEpochsThatFollowAnUndoneChange`. `restore_replays_secret_of_old_mount.py` was the expected failure
for a mount of 0.2.0. It now runs a mount of 0.3.0 through a restore with a plan.

## Cost

A message field.
