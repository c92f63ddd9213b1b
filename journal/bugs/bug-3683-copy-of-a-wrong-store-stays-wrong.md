# Bug 3683: a copy of a store that 0.4.0 has repaired wrongly stays wrong

Status: open. It is the remainder of [bug 3200](bug-3200-old-repair-stays-wrong-after-upgrade.md).

Found by the developer (a model) of that fix.

## Symptom

After an upgrade from 0.4.0, saved files give `ESTALE` or have an old mode while that replica leads. `fsck` reports the difference, and the operator replaces the store.

## Cause

- A copy of a wrong store has no mark, so no server replaces it. Nor does a leader that is a copy replace a repaired store.
- An error that a wrong leader has written to all replicas cannot be detected: the replicas agree, and the log is compacted.
- Release 0.3.0 copies into the existing database, so its copy of a wrong store of 0.4.0 counts as never copied.

## Attempts

None. A reference could replace every copy in a shard that has a repaired store. But a replaced store is a copy again, so that needs a durable mark of the finished ones.

## Tests

`RaftDamage.CopyOfAStoreWithAnOldRepairIsReplaced` is an expected failure for the first cause.
`tests/reproducers/core/old_repair_stays_wrong_after_upgrade.py --copied` follows the operator's step.

## Cost

None.
