# Bug 591: overwrites of small files fill a server's disk for good

Status: fixed.

Found by an independent tester (a model).

## Symptom

Random overwrites of 8,000-byte files at 75% usage filled a 400 MiB disk. Saves and deletions hung.

## Cause

Such values stay in the tables. The garbage collector compacted all keys in one call, and relied on RocksDB to divide
that into steps. But `CompactionPicker::CompactRange` ends a step only after the table that exceeds its limit. Two tables
of 1 KiB, with keys before and after all file data, thus formed one step with all 147 MiB of the last level between
them. That step waited for space while it held its partial output.

## Fix

The collector compacts one range of keys at a time. The tables of a range take a quarter of the temporary space, or the
size of one step if that is more. A store that is smaller than that still needs one call.

## Failed attempts

Writers were stalled while the upper levels exceeded their targets, and collected garbage after writes of any size.
The disk still stayed full in two of three runs, so neither change was kept.

## Tests

`GarbageCollection.RewritesNoTablesBetweenTwoDistantKeys` rewrote all 32 MiB without the fix, and passes with it.
`tests/reproducers/operator/overwritten_small_files_fill_disk.py` failed in 8 of 8 runs before, and passed in 6 of 6
with it. So did four runs at 95% usage, with one and four shards.

The script once failed after its check, because a compaction deleted a table during its diagnostic `ls`. That listing, and a
similar one in `deletion_frees_nothing_on_full_disk.py`, now tolerate deleted files. Neither is part of a verdict.

## Cost

A large store on a nearly full disk can flush its write buffer once for each range.
