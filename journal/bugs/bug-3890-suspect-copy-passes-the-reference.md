# Bug 3890: a marked copy passes its records on, and the reference is then erased

Status: fixed. It was a gap in the fix of [bug 3683](bug-3683-copy-of-a-wrong-store-stays-wrong.md).

A reviewer (a model) read it, and an independent tester (a model) showed it.

## Symptom

The reference crashes while it replaces the repaired store. The marked copy finishes that replacement, and the new store has no mark. It leads, and overwrites the reference
once that is behind the log. A marked copy also supplied damaged keys although a reference had them.

## Cause

`SnapshotSender::awaits_repair` and `StoreRepairer` treated only the repaired store as unsafe, and a snapshot carried no mark.

## Fix

A marked leader finishes no copy while a present member is down, and its chunks mark the receiver. A marked peer supplies keys after all safer ones, and before a repaired store.
A member from which a new leader has heard nothing yet now counts as down. A short copy had finished before its timeout, also from a damaged or repaired store.

## Tests

`RaftDamageWithWrongCopy.ReferenceThatCrashesDuringTheFirstReplacementIsKept` and `CopySuppliesKeysAfterTheReferenceAndBeforeTheOldRepair` fail without the fix.

## Cost

In that case calls wait for the reference, or for `admin declare-lost`, as they do with a repaired leader.
