# Bug 362: beyond 64 ranges, a punch releases no reservation

Status: fixed.

Found by an independent tester (a model).

## Symptom

192 punches removed 48 MiB of a preallocated file, which stayed charged.

## Cause

A status listed at most 64 reserved ranges. Once the closest are joined, it is unknown which offsets the amount has
paid for.

## Fix

A first change raised the limit to 1,024, which only moved the threshold. Ranges are now never joined, so the amount stays exact.
The limit is 32,768, and a call that would exceed it fails with `ENOSPC` and has no effect.

## Tests

`tests/reproducers/data/punches_keep_reservation.py` failed before and passes now. The seeded test
`AmountStaysExactWithMoreRangesThanListedHoles` compares the amount with a model after each random punch and write.
`tests/cluster/test_reserved_ranges.py` failed with 2,000 punches, and passes now.

## Cost

The status of such a file takes about 10 bytes per range, in each epoch that changes it.
