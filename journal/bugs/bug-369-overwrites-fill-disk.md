# Bug 369: overwrites fill a server's disk for good

Status: fixed.

Found by an independent tester (a model).

## Symptom

Random overwrites filled a 400 MiB disk within seconds. Saves and deletions then hung, mostly also after a restart.

## Cause

An overwrite needs no grant, so nothing waited for the collection of its garbage. RocksDB sees that garbage only after
a compaction, and on the full disk none fitted.

## Fix

Below a quarter of the disk, and at most 1 GiB, of usable space, the thread that writes a store collects garbage
itself, each time that its blobs reach a quarter of the temporary space. Commits wait for it.

It does so for tables of any size, and beside a snapshot, which retains only the values that it can read. A running
scan of a snapshot keeps all replaced files, so the writer first waits for its end. Compactions no longer have the
lowest CPU priority: with it, one storage test took 72 s on a busy machine.

## Tests

`tests/reproducers/core/overwrites_fill_disk.py` failed before the first fix, and passed in each run since. The three
`OverwriteCollection` tests in `tests/storage/garbage_collection_test.cpp` cover a snapshot, a scan and large tables.
They failed before the last fix. No store of more than a few hundred MiB was tested.

## Cost

Writes to a nearly full disk are slower: about 10 MiB/s in place of 50 with an 80 MiB limit on an overloaded machine.
There they can also wait for the scan of an `fsck` or the compaction of all tables, and after 10 s the leader hands
over. On busy CPUs, compactions compete with requests.
