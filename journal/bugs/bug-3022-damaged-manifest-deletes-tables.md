# Bug 3022: damaged manifest deletes tables

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

One bit in the MANIFEST makes RocksDB delete the newest tables, and nothing reports damage. It loses data only beyond the fault
limits.

## Cause

RocksDB takes a length beyond the end of the MANIFEST, zeros or a truncation for a torn write, and deletes the files that the rest names.

## Fix

`verify_closed_manifest` runs before the open. The MANIFEST is damaged if its intact records end before the size that `FLUSHED` has recorded, or if a
complete record follows them. The store then moves to `damaged/` as a whole.

## Tests

`tests/reproducers/core/damaged_manifest_deletes_tables.py`,
`StoreDamage.NoChangeOfTheManifestDeletesATable`, `StoreDamage.TornRecordOfTheManifestIsNoDamage`

## Cost

Each start reads the MANIFEST once more. It was not measured.
