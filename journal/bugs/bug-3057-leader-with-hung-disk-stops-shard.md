# Bug 3057: leader with hung disk stops shard

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A leader whose disk hung kept its term. After 256 MiB no save returned, although two of three replicas were healthy.

## Cause

The backlog of the flush stopped all proposals before RocksDB stalled a write, and only a stalled write made a leader hand over.

## Fix

A member also counts as stopping after 10 s without a finished sync of its log, or with one flush that proposals wait for. It logs that. It still campaigns if no other member leads.

## Tests

`tests/reproducers/core/leader_with_hung_disk_stops_shard.py`.
`RaftHealth.LeaderWhoseLogHangsHandsOverOnce`.

## Cost

A leader whose disk takes over 10 s for a sync hands over. It was not measured.
