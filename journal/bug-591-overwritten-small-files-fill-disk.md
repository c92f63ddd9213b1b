# Bug 591: overwrites of small files fill a server's disk for good

Status: open.

Found by an independent tester (a model).

## Symptom

Random overwrites of 8,000-byte files at 75% usage filled a 400 MiB disk. Saves and deletions hung.

## Cause

Such values stay in the tables. The free space falls by up to 150 MiB during one wave of compactions, far more than
the step that the disk budget sets. Why RocksDB exceeds that step is unknown.

## Failed attempts

Writers were stalled while the upper levels exceeded their targets, and collected garbage after writes of any size.
The disk still stayed full in two of three runs, so neither change was kept.

## Tests

`tests/reproducers/operator/overwritten_small_files_fill_disk.py` is the expected failure, and a race.

## Cost

Saves and deletions on that server's shards hang. The tester did not see it on a disk of 1,000 MiB.
