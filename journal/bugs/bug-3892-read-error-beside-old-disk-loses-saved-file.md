# Bug 3892: a passing read error beside an old disk abandons the only copy of saved data

Status: fixed. It was a remainder of [bug 3884](bug-3884-read-error-beside-empty-disk-loses-saved-file.md).

Found by an independent tester (a model).

## Symptom

As in bug 3884, but the second replica has an old disk, which only the outdated third one can detect. The intact log never moves back, and the shard waits for the operator.

## Cause

The member with the retired log has lost its peers' incarnations too. It trusted a reply that the old member had sent before it heard from the third, and abandoned that log.

## Fix

Each reply says whether its sender still awaits evidence. A member that has lost entries does not count such a peer as complete.

## Tests

`RaftRecovery.RetiredLogBesideAnOldDiskThatOnlyTheLastMemberDetectsIsAwaited` fails without the fix. The tester's script is
`tests/reproducers/faults/read_error_beside_old_disk_loses_saved_file.py`.

## What remains

See [bug 3894](bug-3894-read-error-beside-undetectable-old-disk.md).

## Cost

One field in `RaftStatusReply`, which earlier releases do not send. Such a member takes part about one tick after its peers.
