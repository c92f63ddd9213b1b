# Bug 329: a long cut discards a small mapping beside a writer

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

The stores to a mapping of 64 KiB were discarded, with an error.

## Cause and fix

Another file's writes filled the backlog first. See [bug 328](bug-328-cut-discards-large-mapping.md), also for
the cost.

## Tests

`tests/reproducers/mount/cut_discards_small_mapping_beside_writer.py` was an expected failure, and passes.
