# Bug 3880: a wrong copy stays if its shard has no repaired store, or no reference

Status: open. It is the remainder of [bug 3683](bug-3683-copy-of-a-wrong-store-stays-wrong.md).

Found by a developer (a model), in the code.

## Symptom

A copy of a store that 0.4.0 has repaired wrongly lacks the same records after the upgrade, and no server replaces it.

## Cause

| Case | Why it remains |
|---|---|
| All replicas have the error, or none is a reference | No fix is possible. The log is compacted, so the replicas are the only record, and none of them is known to be right. |
| The repaired store was replaced before all members were upgraded | The files of a wrong copy then differ from those of a right one only in their records. `fsck` compares them. |
| The copy leads before its mark, during the upgrade, or while no safer store can lead | It cannot know that it is wrong, and refusing would stop every upgraded shard that has only copies running. |
| Release 0.3.0 has made the copy | It writes into the existing database, so the copy counts as a reference. |

## Attempts

The fix of bug 3683 uses the only evidence outside the records. A comparison of each copy with a reference by the servers was not built. It would do what `fsck` does, which the
changelog requires after the upgrade.

## Tests

`RaftDamage.CopyOfAStoreWhoseOldRepairIsGoneIsReplaced` is an expected failure for the second case.
`tests/reproducers/core/old_repair_stays_wrong_after_upgrade.py --only-copies` follows the operator's step.

## Cost

None.
