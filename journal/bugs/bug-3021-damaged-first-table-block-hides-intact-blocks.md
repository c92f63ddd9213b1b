# Bug 3021: damaged first table block hides intact blocks

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Damage in a table's first block discards the whole store, with blocks that were intact only there. Beyond the fault limits.

## Cause

The first block of the newest table holds the Raft position. A store without a readable position was unusable, so any snapshot replaced it.

## Fix

Each flush copies the position to the file `FLUSHED`. If the record is unreadable at a start, the store first rebuilds damaged metadata, and otherwise
reverts the record to that copy. The log has every later entry, and its batches are blind writes, so the replay ends in the same state. Until then some
keys have later values than the position says; a leader serves only after the replay. Each flush costs two more syncs.

## Tests

`tests/reproducers/core/damaged_first_table_block_hides_intact_blocks.py`,
`StoreDamage.DamagedPositionRevertsToThatOfTheLastFlush`, `RandomDamage`
