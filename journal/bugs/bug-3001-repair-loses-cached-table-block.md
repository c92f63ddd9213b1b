# Bug 3001: repair loses cached table block

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A repair silently drops records of a table block that RocksDB has cached. Once that replica leads, saved files give `ESTALE`, and
a mode from before a `chmod 600` returns and exposes a secret. Later writes spread it. Two damaged blocks on one disk suffice.

## Cause

`drop_damaged_blocks` overwrote every damaged block of a live table with an empty one. RocksDB's block cache still had the intact
block, so `rewrite_interval` saw no difference from the peer's copy, wrote nothing and cleared the interval. A running compaction could mix both contents too.

## Fix

No table is changed any more; a damaged block is masked. Compactions stop before the mask, and the repair first waits for earlier reads and
erases the block cache. It clears the interval only if a second scan equals the peer's copy. [The design](../masking-damaged-blocks.md) has the rules and their cost.

## Tests

`tests/reproducers/core/repair_loses_cached_table_block.py`, `tests/reproducers/core/repair_restores_mode_before_chmod.py`,
`StoreDamage.RepairRestoresACachedBlock`, `RandomDamage`
