# Bug 3: a damaged table ends a scan without an error

Status: fixed.

Found by a reviewer (a model) who read the code, and shown by an independent tester (a model).

## Symptom

Ten damaged bytes on a leader hid half of a directory. Its next write destroyed committed names on
the intact replicas, and a copy of it lacked a third of the files.

## Cause

While it applies range tombstones, the merging iterator of RocksDB 7.8.3 drops a level whose next
table cannot be read, and keeps an OK status. RocksDB 8.7 fixes that.

## Fix

Before RocksDB 8.7, every iterator sets `ignore_range_deletions`, which avoids that code. At first a scan confirmed each key
with a lookup while the store had a range tombstone. A store now [has none](../damage-repair.md#erase_all).

## Rejected options

Deleting each key before a snapshot would read the whole store and is not atomic. Compacting at the
start would block on a full disk.

## Tests

`tests/reproducers/leads/damaged_table_hides_and_destroys_files.py` and
`tests/reproducers/leads/damaged_table_truncates_replica_copy.py` pass.
`tests/storage/damaged_table_test.cpp` flips bits in the data and metadata blocks of tables, with
and without a tombstone. It failed without the option. No test injects `EIO`, which takes the same
path in RocksDB.

## Cost

A start reads the properties of each table. A replica compacts once after it has installed a
snapshot over old data.

## Limit

Names that an earlier release has already destroyed stay lost. `fsck` reports them.
