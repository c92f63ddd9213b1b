# Bug 594: stores after a refused write are discarded

Status: fixed.

Found by an independent tester (a model).

## Symptom

Processes got `ENOSPC` from `pwrite` and then stored through their mappings. Up to 434 stores were discarded, and the
mount gave `EIO`.

## Cause

The whole pages of a cached write are valid before its request, and were dropped only after the reply.

## Fix

They are dropped first. The write then asks for space again, and no page is filled until its reply.

## Tests

`tests/reproducers/programs/stores_after_refused_writes_exceed_overdraft.py` failed in three of three runs for the tester,
and passed in each run with the fix.

## Cost

Such a write takes twice the round trips to fail.
