# Bug 328: a long cut discards a large private mapping

Status: open.

Found by an independent tester (a model).

## Symptom

The stores were discarded, with an error.

## Cause

The early write-back of bug 55 stopped at 4 MiB, presumably at the limit of the backlog.

## Tests

`tests/reproducers/mount/cut_discards_large_private_mapping.py` is an expected failure.

## What remains

No fix was attempted.
