# Bug 303: a restored copy discards the saved epochs of a mount that died before the backup

Status: partly fixed.

## Found by

An independent tester (a model).

## Symptom

A backup was started on another address before the original. The original then lacked a file that a dead mount had
saved.

## Cause

The copy recovered the session, committed the file to its own disk, and discarded the log on the edges. It cannot be
told from the original after a move to a new address.

## Fix

A discard is final only if it comes from the term of the shard that the client has used. After any other, the edge
keeps the epochs and serves them to a later recovery. It drops such logs, oldest first, when a new epoch needs their
space.

## Limit

The original must start before other sessions fill the edge's capacity, which is 8 GiB by default. Edges before 0.3.0
discard at once.

An edge keeps these logs if other files fill its disk. Its saves then wait for the datacenter, which loses nothing.

## Tests

`tests/reproducers/operator/restored_copy_discards_epochs_of_dead_mount.py` was an expected failure, and passes. So do
`Restore.TheOriginalRecoversASessionThatACopyHasRecovered` and
`EdgeStorage.RetainedLogsSurviveRestartsAndYieldTheirSpaceInTheOrderOfTheirDiscards`.

## Cost

A field in the discard and one in the edge's records. Logs that are discarded after a leader change, and those of
mounts before 0.3.0, stay on the edge's disk within its capacity. `edge_stored_bytes` does not count them.
