# Bug 343: a truncation keeps the reservation that it removes

Status: fixed.

Found by an independent tester (a model).

## Symptom

A file of 120 MiB stayed charged with 239 MiB. The fix of bug 127 caused it.

## Cause

The amount was recomputed from the remaining ranges, and each block that was not in memory counted as empty.

## Fix

A truncation, punch or `fallocate` asks the shard for the lengths of the blocks in its own range, and changes the
amount by their cost. Measuring all remaining ranges was rejected: each punch in a 100 GiB image would take 400
round trips. `Status.has_unpaid_ranges` marks joined ranges, for which that difference would release too much (bug
362).

## Tests

`tests/reproducers/data/truncation_keeps_reservation.py` failed before the fix, and passed in one run with it.
`Reservation.AmountIsWhatTheUnwrittenBlocksNeed` compares the amount with a model, in 40 seeds.

## Cost

A new field of format version 3. Removing uncached blocks inside a reservation takes a round trip per 256 MiB.
