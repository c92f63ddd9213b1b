# Bug 129: the files of a damaged replica fill the disk

Status: fixed.

Found by an independent tester (a model).

## Symptom

After one flipped bit at 85% usage, every write failed with `ENOSPC`.

## Cause

The old files stayed in `damaged/` beside the new copy, outside every budget.

## Fix

The server deletes them while space is scarce, unless the shard has no other replica.

## Tests

`tests/reproducers/core/damaged_replica_fills_disk.py` passes.

## Cost

They may be gone before an operator has examined them.
