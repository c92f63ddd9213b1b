# Bug 329: a long cut discards a small mapping beside a writer

Status: open.

Found by an independent tester (a model).

## Symptom

The stores to a mapping of 64 KiB were discarded, with an error.

## Cause

As in [bug 328](bug-328-cut-discards-large-mapping.md): another file's writes fill the backlog first.

## Tests

`tests/reproducers/mount/cut_discards_small_mapping_beside_writer.py` is an expected failure.

## What remains

No fix was attempted.
