# Bug 3892: a passing read error beside an old disk loses saved data silently

Status: fixed. It was a remainder of [bug 3884](bug-3884-read-error-beside-empty-disk-loses-saved-file.md).

An independent tester (a model) read it, and a developer (a model) showed it in the Raft simulator.

## Symptom

As in bug 3884, but the second replica has an old disk, which only the outdated third one can detect.

## Cause

The member with the retired log has lost its peers' incarnations too. It trusted a reply that the old member had sent before it heard from the third, and abandoned that log.

## Fix

Each reply says whether its sender still awaits evidence. A member that has lost entries does not count such a peer as complete.

## Tests

`RaftRecovery.RetiredLogBesideAnOldDiskThatOnlyTheLastMemberDetectsIsAwaited` fails without the fix. The tester's script is
`tests/reproducers/faults/read_error_beside_old_disk_loses_saved_file.py`.

## What remains

A copy of a disk that no restart of its server has followed has the current incarnation, so no member can tell it from a current one. Beside a retired log, that is a majority
of faulty disks, and looks exactly like one damaged log, with which the shard must start. The script's `--snapshot` has that case.

## Cost

One field in `RaftStatusReply`, which earlier releases do not send. Such a member takes part about one tick after its peers.
