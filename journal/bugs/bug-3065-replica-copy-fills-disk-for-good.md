# Bug 3065: replica copy fills disk for good

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The compaction after a replica copy fills a small disk for good, and the shard can count as healthy.

## Tests

`tests/reproducers/scale/replica_copy_fills_disk_for_good.py`
