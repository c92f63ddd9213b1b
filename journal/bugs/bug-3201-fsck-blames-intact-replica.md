# Bug 3201: `fsck` blames an intact replica

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

If the replica whose records `fsck` checks is the wrong one, it says that each intact one `differs from the checked one`.

## Cause

The reference was the first member that answered.

## Fix

`compare_replicas` blames a replica only against stores that were never copied or repaired by 0.4.0 (bug 3200), and only if a majority of those agrees. Otherwise it lists the
groups of equal replicas. If the checked replica differs from such a store, the check of the records is repeated there.

## Tests

`CheckTest.BlamesNoIntactReplicaIfTheCheckedOneDiffers`, `ReplicaComparison.*`

## Cost

If no trusted store decides, `fsck` names no replica. It was not measured.
