# Bug 362: beyond 64 ranges, a punch releases no reservation

Status: open.

Found by an independent tester (a model).

## Symptom

192 punches removed 48 MiB of a preallocated file, which stayed charged.

## Cause

A status lists at most 64 reserved ranges. Once the closest are joined, it is unknown which offsets the amount has
paid for.

## Fix

None tried. It needs the ranges in records of their own.

## Tests

`tests/reproducers/data/punches_keep_reservation.py` is an expected failure.
