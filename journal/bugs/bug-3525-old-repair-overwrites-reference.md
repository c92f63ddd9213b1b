# Bug 3525: a store that 0.4.0 has repaired overwrites a lagging reference

Status: fixed.

Found by an independent tester (a model) in the code, and shown by a developer (a model) in the Raft simulator, not on the real programs.

## Symptom

A leader whose store may lack records copied it over that of a replica which the log had passed. That store was erased, although it could be the only right one.
A copy to an empty replica could also form a majority that passed a reference which was down.

## Cause

`SnapshotSender` protected other stores only while the leader had known damage.

## Fix

Such a leader starts no copy over another store, unless 0.4.0 has repaired that one too. It finishes no copy while a present replica is down, as in
[bug 3446](bug-3446-copy-from-damaged-leader-erases-intact-copies.md).

## Tests

`RaftDamage.LeaderWithAnOldRepairOverwritesNoReference` and `LeaderWithAnOldRepairFinishesNoCopyWhileAReferenceIsDown` fail without the fix.

## Cost

Availability. If only such stores can lead, the lagging replica stays behind until the operator moves its store away.
