# Bug 744: `admin export` stops at a large sparse file

Status: fixed.

Found by an independent tester (a model).

## Symptom

With a sparse file of 32 TiB and an output directory on ext4, the export failed with `EFBIG`. Later files and `changes.jsonl` were
missing. That file also omitted device numbers.

## Cause

The export gave each file its full size, and stopped at the first error.

## Fix

If setting the size fails with `EFBIG`, the export concatenates the data in `packed/PATH` and lists its offsets in `written_ranges`.
A device has `device_major` and `device_minor`.

## Tests

`tests/reproducers/operator/export_stops_at_large_sparse_file.py` failed before the fix, and passes.

## Cost

The administrator must reassemble such a file.
