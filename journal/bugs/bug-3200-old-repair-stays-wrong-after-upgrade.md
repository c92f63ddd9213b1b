# Bug 3200: a store that 0.4.0 has repaired wrongly stays wrong

Status: fixed for the repaired store itself. Its copies are bug 3683.

Found by a reviewer (a model), as a consequence of bugs 3001 and 3002.

## Symptom

After the upgrade, saved files still give `ESTALE`, or have an old mode, whenever that replica leads.

## Cause

Nothing compares the replicas but `fsck`, and nothing acted on a difference.

## Fix

`find_store_origin` classifies each store. 0.4.0 leaves a file `damaged-block-*` for each block that it overwrites. A store was never copied if its `IDENTITY`
is not newer than `FORMAT`, and that is not newer than the oldest ancestor of its tables. The second condition rejects a backup that has lost its times.

A repaired store counts as impaired, so it hands over its leadership, and peers use its keys only if no other member can have them. A leader that was neither repaired nor
copied scrubs its store and then permits the replacement, once all members are upgraded and healthy. The old store moves to `damaged/`.

The replacement does not compare the stores first, so it also copies a shard that was repaired rightly. A comparison would read both stores as well, and would need a second protocol.

## What remains

See [bug 3683](bug-3683-copy-of-a-wrong-store-stays-wrong.md).

## Tests

`tests/reproducers/core/old_repair_stays_wrong_after_upgrade.py`, `RaftDamage.StoreWithAnOldRepair*`, `StorageDirectoryTest.Origin*`.
With `--copied` the script follows the operator's step, which also works without the fix.

## Cost

Each store that 0.4.0 has repaired is copied once, and its old files use space in `damaged/`. It was not measured.
