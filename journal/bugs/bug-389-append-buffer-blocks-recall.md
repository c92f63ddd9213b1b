# Bug 389: a shard's outage blocks a file of another shard

Status: fixed.

Found by an independent tester (a model).

## Cause

The fix of [bug 327](bug-327-append-from-uncached-mapping.md) let a recall wait for the download of an
append's buffer without a limit.

## Fix

A fill that lasts for 4 s makes the append count as stalled.

## Tests

`tests/reproducers/programs/outage_of_append_buffer_blocks_healthy_shard.py` showed it, and passes now.

## Cost

That append can return a short count.
