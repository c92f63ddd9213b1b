# Bug 3073: recovery behind stopped shard blocks other shards

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A recovery that waits for a stopped shard keeps the dead mount's read leases everywhere, and `admin evict` is refused.

## Tests

`tests/reproducers/faults/recovery_behind_stopped_shard_blocks_other_shards.py`
