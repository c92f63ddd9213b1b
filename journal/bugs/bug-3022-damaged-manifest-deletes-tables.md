# Bug 3022: damaged manifest deletes tables

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

One bit in the MANIFEST makes RocksDB delete the newest tables, and nothing reports damage. It loses data only beyond the fault
limits.

## Tests

`tests/reproducers/core/damaged_manifest_deletes_tables.py`
