# Bug 855: one oversized table makes a collection exceed its temporary space

Status: fixed.

Found by a unit test on a loaded machine.

## Symptom

`GarbageCollection.RewritesNoTablesBetweenTwoDistantKeys` rewrote 33,865,147 bytes with 4 MiB of temporary space. With six
copies on two cores, it failed in 54 of 128 runs. No full disk of a real server was traced to this.

## Cause

A flush writes one table, whatever its size. If the store has few tables, RocksDB moves that table to the last level
unchanged: `Compaction::IsTrivialMove` checks the size only for the other levels. The collector assumed that a step needs at
most twice `compaction_bytes`, but one deletion in the range of that table rewrites all of it.

The test fills a write buffer of 32 MiB. If the flush ended before the first collection began, the store counted as large,
and that collection skipped the last level. On a server, the log's flush interval bounds the tables, except during the copy
of a replica.

## Fix

Each collection splits one table of the last level that exceeds twice `compaction_bytes`, if it fits in the temporary space.
A table that does not fit stays, and a compaction into its range still rewrites all of it.

## Tests

`GarbageCollection.SplitsAnOversizedTableOnceItFitsInTheTemporarySpace` failed in 5 of 5 runs without the fix. With it, that
test and the unchanged one above passed all 382 runs under the same load. So did 217 runs of all collection tests.

## Cost

Such a table is rewritten once, which can flush the write buffer. Each collection lists the tables once more.
