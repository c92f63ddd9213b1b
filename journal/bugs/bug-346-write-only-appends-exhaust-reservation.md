# Bug 346: write-only appends use up a reservation

Status: fixed.

Found by an independent tester (a model).

## Symptom

The 34th append of 1 KiB to a reservation of 256 KiB gave `ENOSPC`.

## Cause

A mount that may not read the file could not load the block, so each append paid for the whole block again.

## Fix

A write asks the shard for the stored lengths, which a credential with the right to write may now read.

## Tests

`tests/reproducers/data/write_only_appends_exhaust_reservation.py` failed before the fix, and passed in one run
with it.

## Cost

Such an append to an uncached block takes a round trip.
