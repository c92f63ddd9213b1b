# Bug 342: `warmup` leaves blocks that are in memory out of the disk cache

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

It succeeded, and a remount downloaded the tree again. 0.2.0 has the bug too.

## Cause

A block in memory counted as cached, although the disk cache had evicted it. The end of a session also wrote such
blocks again, which could displace a warmed tree.

## Fix

`warmup` writes those blocks, and waits for the disk. The end of a session writes only blocks that have not been on
the disk.

## Tests

`tests/reproducers/operator/warmup_skips_blocks_in_memory.py` was an expected failure, and passes.

## Cost

None.
