# Bug 558: `fsck` exceeds `memory_limit`

Status: fixed.

Found by an independent tester (a model).

## Symptom

A mount with a limit of 64 MiB reached 100 MiB for 160,000 files.

## Cause

The daemon kept every link between two shards, at about 450 bytes each.

## Fix

A first round keeps only a checksum for each of 16,384 buckets, in which the two ends of a link cancel, and the top
of each directory whose parent is on another shard. Later rounds keep the links of the buckets with a difference or
a cycle.

## Tests

`tests/reproducers/operator/fsck_exceeds_memory_limit.py` failed before the fix, and passed in one run with it. The
peak was 55 MiB.

## Cost

One more scan if a link is defective or changing. Each such directory still takes about 20 bytes outside the limit.
