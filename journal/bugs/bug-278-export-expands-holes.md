# Bug 278: `admin export` expanded the holes of a sparse file

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

It filled the output disk.

## Cause

It copied the committed file byte by byte.

## Fix

It skips holes and chunks of zeros. See also [bug 75](bug-075-export-ignores-holes.md).

## Tests

`tests/reproducers/operator/export_expands_sparse_file.py` passes (one run).

## Cost

None.
