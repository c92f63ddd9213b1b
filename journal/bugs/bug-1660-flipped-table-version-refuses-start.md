# Bug 1660: a flipped bit in a table's format version keeps the server from starting

Status: fixed.

## Symptom

The server reported `has a format that RocksDB ... cannot read` for a table that it had written itself, and did not start.

## Cause

The footer of table format 5 has no checksum. Six of the eight bits in the version's low byte turn 5 into a later version.

## Fix

A footer of format 6 or later has a second magic number. Without that, a version that differs from 5 in one bit counts as damage, and
the table's metadata is rebuilt as for bug 1002. Any other later version is still a refusal to start.

## Tests

`DamagedTable.FlippedBitInTheFormatVersionIsNoLaterFormat` and `StorageDirectoryTest.LaterFormatIsRefusedEvenIfItsVersionDiffersInOneBit`.
