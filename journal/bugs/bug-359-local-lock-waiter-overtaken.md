# Bug 359: a waiter on the holder's mount is served after later ones

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

Of three processes that waited for a `flock`, the first got it last, because it shared the mount of the
holder.

## Cause

A call that waits for a local owner claims the range only after the unlock, and the shard ordered the claims
by their arrival.

## Fix

A claim states how long its call has waited, which orders the queue. It travels in the request that returns
the range, and is marked as new, so that it does not retain the delegation.

## Tests

`tests/reproducers/programs/earlier_lock_waiter_is_overtaken.py` showed the bug for the tester, and passes.
`Locks.LocalAndRemoteWaitersAreServedInTheOrderOfTheirCalls` fails with the fix disabled.

## Cost

`LockClaim` has two new fields. The claims of older mounts count from their arrival.
