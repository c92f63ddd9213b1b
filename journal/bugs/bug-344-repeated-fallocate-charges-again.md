# Bug 344: `fallocate` charges a reserved range again

Status: fixed.

Found by an independent tester (a model).

## Symptom

Another mount got `ENOSPC` for a range that was already reserved.

## Cause

See [bug 343](bug-343-truncation-keeps-reservation.md), which has the fix and its cost.

## Tests

`tests/reproducers/data/repeated_fallocate_charges_again.py` failed before the fix, and passed in one run with it.
