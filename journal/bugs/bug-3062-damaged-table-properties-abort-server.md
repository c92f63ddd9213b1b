# Bug 3062: damaged table properties abort server

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

One bit in a table's properties aborts the server at every start.

## Cause

RocksDB parses the properties before it verifies their checksum, and Debian builds it with assertions.

## Fix

`MaskingFileSystem` verifies the footer, the metaindex and the properties whenever RocksDB opens a table, and reports a mismatch as corruption.

## Tests

`tests/reproducers/core/damaged_table_properties_abort_server.py`

## Cost

Each open of a table reads its footer and properties once more. It was not measured.
