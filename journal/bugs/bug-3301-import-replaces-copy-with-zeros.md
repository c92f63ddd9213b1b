# Bug 3301: `import` replaces a copy with zeros, and succeeds

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A program truncated a source file above 64 KiB between the import's `open` and its first read. The copy had the former size and only zeros.

## Cause

`SEEK_DATA` gives `ENXIO` for a final hole, and also beyond the end of a shortened file. No chunk was read, so no check ran.

## Fix

After `ENXIO`, the file must have its modification time and at least its size. Otherwise it is named and skipped. The size alone would miss a file that was truncated
and written again.

## Cost

One `fstat` for a file that ends with a hole. Such a file is skipped if it is being written.

## Tests

`tests/reproducers/operator/import_replaces_copy_with_zeros.py`
