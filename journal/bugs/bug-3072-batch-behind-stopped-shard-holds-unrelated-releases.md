# Bug 3072: batch behind stopped shard holds unrelated releases

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A batch that waits for a stopped shard holds its mount's releases on healthy shards.

## Tests

`tests/reproducers/faults/batch_behind_stopped_shard_holds_unrelated_releases.py`
