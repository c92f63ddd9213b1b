# Bug 3072: batch behind stopped shard holds unrelated releases

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A batch that waits for a stopped shard holds its mount's releases on healthy shards.

## Cause

The coordinator held every release to a shard while a batch with a part on that shard was being validated, however long another
shard took.

## Fix

A batch stalls once its checks have waited 2 s for another shard. Releases of objects that it does not change then pass, and all
checks are repeated after that shard has answered. The timeout doubles with each repetition, so a slow shard cannot starve the
batch.

## Tests

`tests/reproducers/faults/batch_behind_stopped_shard_holds_unrelated_releases.py`

`StoppedShard.HoldsNoReleaseOnAnotherShard`, with both kinds of credential

## Cost

A batch that stalls beside a release is validated twice.
