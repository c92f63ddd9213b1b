# Bug 369: overwrites fill a server's disk for good

Status: partly fixed.

## Found by

An independent tester (a model).

## Symptom

Random overwrites filled a 400 MiB disk within seconds. Saves and deletions then hung, mostly also after a restart.

## Cause

An overwrite needs no grant, so nothing waited for the collection of its garbage. RocksDB sees that garbage only after
a compaction, and on the full disk none fitted.

## Fix

Below a quarter of the disk, and at most 1 GiB, of usable space, the thread that writes a store collects garbage
itself, each time that it has written a quarter of the temporary space. Commits wait for it.

## Limit

The writer does not collect while a snapshot is open, or if the store's tables exceed its blobs or 256 MiB. Such a
store has only the background collector.

## Tests

`tests/reproducers/core/overwrites_fill_disk.py` failed before the fix, and passed in 3 of 3 runs with it. Variants
with writes of 1 to 64 KiB, four shards, 30% usage or a repeated `fsck` kept over 20 MiB free in all samples.

## Cost

Writes to a nearly full disk are slower: about 10 MiB/s in place of 50 with an 80 MiB limit on an overloaded machine.
