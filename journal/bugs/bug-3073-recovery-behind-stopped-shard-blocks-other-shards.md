# Bug 3073: recovery behind stopped shard blocks other shards

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A recovery that waits for a stopped shard keeps the dead mount's read leases everywhere, and `admin evict` is refused.

## Cause

A recovery revoked recalled leases, and admitted an eviction, only while its edges were unreachable.

## Fix

It does both while its batch is stalled too (bug 3072), and validates that batch again afterwards.

## Tests

`tests/reproducers/faults/recovery_behind_stopped_shard_blocks_other_shards.py`

`StoppedShard.KeepsNoReadLeaseOfADeadClient`, `StoppedShard.PermitsTheEvictionOfADeadClient`

## Cost

That of bug 3072.
