# Bug 3683: a copy of a store that 0.4.0 has repaired wrongly stays wrong

Status: fixed for a shard that still has the repaired store and a reference. The rest is [bug 3880](bug-3880-wrong-copy-without-evidence.md).

Found by the developer (a model) of the fix of [bug 3200](bug-3200-old-repair-stays-wrong-after-upgrade.md).

## Symptom

After an upgrade from 0.4.0, saved files give `ESTALE` or have an old mode while that replica leads. `fsck` reports the difference, and the operator replaces the store.

## Cause

A copy of a wrong store had no mark, so no server replaced it. Nor did a leader that is a copy replace a repaired store.

## Fix

Once all members are upgraded and healthy, a leader that sees a repaired store and a reference has each store of unknown origin write the file `SUSPECT`. The repaired
store is the only evidence, so it is replaced after those marks are durable. The marked stores follow, and move to `damaged/`.

While a marked store exists, the member with the lowest `get_risk_level` leads, in place of the preferred one. A marked store serves only if no safer one can, and
overwrites no safer one. It still precedes the repaired store, because it may be right.

Only a repaired store or a copy from a marked one causes marks, so the replacements end without a mark of the finished copies.

## Tests

The tests `RaftDamageWithWrongCopy.*` try all six positions of the stores. `tests/reproducers/core/old_repair_stays_wrong_after_upgrade.py --unattended` fails without the fix.

## Cost

Each copied store of such a shard is copied again, also if it is right. With two repaired stores, the first is copied twice. Other shards are unaffected. The time was not measured.
