# Bug 3021: damaged first table block hides intact blocks

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Damage in a table's first block discards the whole store, with blocks that were intact only there. Beyond the fault limits.

## Tests

`tests/reproducers/core/damaged_first_table_block_hides_intact_blocks.py`
