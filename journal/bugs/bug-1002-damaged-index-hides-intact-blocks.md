# Bug 1002: a damaged table index makes a store's intact blocks unavailable for repairs

Status: fixed.

Found by an independent tester (a model).

## Symptom

A server that finds a damaged table index at its start moves the whole store to `damaged/`. One that finds it later
keeps the store until the leader has no damage. If two of three servers move it, and the third has a damaged block of file
data, that block gives `EIO`. The servers log `no replica has an intact copy`, although it is undamaged in both moved stores.

This exceeds the minority of the fault limits. Release 0.3.0 gives `ENOENT` for the file.

## Cause

`open_database` fails with the index's checksum mismatch, and `open_or_create_files` retires every store that does not open.

## Failed attempt

After a checksum mismatch, `open_files` opened the store again with `paranoid_checks = false` and without compactions, and called
`require_replacement`. The store opened, and the control and the 38 unit tests of damage and storage directories passed. The reproducer
still gave `EIO` (one run): a copy of the leader's store replaced the kept store after one second. The change was discarded.

Two obstacles follow from the code; neither was traced in that run:

- The newest table holds the store's Raft position. A replica that cannot read it has no usable store, and accepts any snapshot.
- `record_table_damage` marks all keys from the failed key to the table's largest as damaged. The table may hold a later version
  of each, so an intact block of an older table is not known to be current.

## Fix

`storage/table_rebuild.cpp` reads the table without its index. In table format 5 a data block delimits itself: its restart array
parses as an empty key, and its checksum confirms the boundary. If the blocks reach from the manifest's smallest key to its largest, the table gets
a new index, properties and footer, at its old size. The store then opens with all its records, and needs no peer.

A table with damage in both its metadata and a data block still moves the store to `damaged/`.

## Tests

`tests/reproducers/faults/damaged_index_hides_intact_blocks.py` showed it in 2 of 2 runs. The control passed in 2 of 2.
It passes now, and so does `DamagedTable.MetadataThatPreventsTheOpenIsRebuilt`.
