# Bug 3065: replica copy fills disk for good

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The compaction after a replica copy filled a small disk for good, and the shard could count as healthy.

## Cause

The copy flushed only at its end. That wrote one table as large as the write buffer, whose compaction exceeded the disk's reserve.

## Fix

A copy flushes after each `flush_interval_bytes`, as the log does. Bug 3044 covers the report.

## Tests

`tests/reproducers/scale/replica_copy_fills_disk_for_good.py`.

## Cost

The copy waits for each flush.
