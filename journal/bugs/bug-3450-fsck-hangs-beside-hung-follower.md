# Bug 3450: `fsck` never ends while the disk of one follower hangs

Status: fixed.

Found by an independent tester (a model).

## Symptom

`fsck` printed nothing for 100 s, not even the results of the other replicas.

## Cause

A scan takes time in proportion to the store, so only a failed connection ended the wait for it.

## Fix

A replica whose sync or write has stalled for 10 s fails the requests of checks. The marker of each check is such a write. `fsck` warns, and ends with `incomplete`.

## Tests

`tests/reproducers/core/fsck_hangs_beside_hung_follower.py`

## Cost

A disk that stalls for 10 s and then continues makes that `fsck` incomplete.
