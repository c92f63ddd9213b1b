# Bug 3952: a backup with times in whole seconds turns a wrong copy into a reference

Status: fixed. No release has it. It was a gap in the fix of [bug 3200](bug-3200-old-repair-stays-wrong-after-upgrade.md).

Found by an independent tester (a model).

## Symptom

Release 0.4.0 has refilled an empty disk from a wrongly repaired store. After a backup with plain `tar`, that copy counts as a reference. The repaired store, which is the only evidence,
is replaced, and the shard is `healthy` with unreadable files.

## Cause

A store counted as never copied unless its `IDENTITY` was newer than `FORMAT`. The copy had begun in the same second, so the truncated times were equal.

## Fix

Equal times without a fraction show no order, so the origin is unknown.

## Tests

`StorageDirectoryTest.OriginOfABackupWithTimesInWholeSecondsIsUnknown` fails without the fix. In the tester's script the repaired store now stays and is reported,
but the wrong copy still leads, and its 16 files stay unreadable until an operator acts. That is bug 3880.

## Cost

Such a backup usually has no reference. Its repaired store stays listed, and the operator compares the replicas, as in [bug 3880](bug-3880-wrong-copy-without-evidence.md).
