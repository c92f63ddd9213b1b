# Bug 375: an unused edge stays `retiring` after a rollback

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

`admin status --wait` never succeeded.

## Cause

0.2.0 keeps the map's list of retiring edges as an unknown field, and never clears it.

## Fix

`admin status` uses that list only while some shard has not reported on the current map.

## Tests

`tests/reproducers/operator/edge_stays_retiring_after_rollback.py` failed 3 of 3 runs for the tester, and passes.

## Cost

None.
