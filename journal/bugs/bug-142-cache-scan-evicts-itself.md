# Bug 142: small writes took a round trip once a file nearly filled `disk_cache`

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

After a quarter of a file of 81% of the cache, nearly every write fetched its block.

## Cause

Above 75% usage, the cache copied each old record that was read. A write added the block a second time,
so eviction overtook the scan.

## Fix

Mounts no longer make those copies. Edges and servers still do.

## Tests

`tests/reproducers/regression/small_writes_wait_for_round_trips.py` passes (one run). 9 of 40,000 writes
were slow.

## Cost

A mount's disk cache is first in, first out. A build fetches a much-used block again after `disk_cache`
bytes of newer data, unless it is in memory.
