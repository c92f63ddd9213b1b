# Bug 362: beyond 64 ranges, a punch releases no reservation

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

192 punches removed 48 MiB of a preallocated file, which stayed charged.

## Cause

A status listed at most 64 reserved ranges. Once the closest are joined, it is unknown which offsets the amount has
paid for.

## Fix

The limit is 1,024. That moves the threshold, and does not remove the cause.

## Tests

`tests/reproducers/data/punches_keep_reservation.py` failed before and passes now. The seeded test
`AmountStaysExactWithMoreRangesThanListedHoles` compares the amount with a model after each random punch and write.

## Cost

The status of such a file takes about 10 bytes per range, in each epoch that changes it.

## What remains

Beyond 1,024 ranges the space stays charged until the file is written, truncated or deleted.
`tests/cluster/test_reserved_ranges.py` has the expected failure. A fix needs the ranges in records of their own, and a
request for them before a write. That was not tried.
