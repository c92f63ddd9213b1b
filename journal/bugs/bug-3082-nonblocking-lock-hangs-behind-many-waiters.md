# Bug 3082: nonblocking lock hangs behind many waiters

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`F_SETLK` of a free range hangs behind 1,024 waiters.

## Cause

A request listed only the oldest 1,024 claims, so the shard never saw a later one while those waited.

## Fix

A request lists up to 8,192 claims, of which at most 4,096 are blocking. A wait for a further range of that file fails with
`ENOLCK`, like a further lock.

## Tests

`tests/reproducers/scale/nonblocking_lock_hangs_behind_many_waiters.py`

`UnrelatedWait.ALockOfAFreeRangeDoesNotFollowTheWaiters`

## Cost

Each request for such a file is up to eight times as large.
