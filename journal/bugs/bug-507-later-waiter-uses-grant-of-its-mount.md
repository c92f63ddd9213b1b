# Bug 507: a lock waiter overtakes earlier ones after a brief lock on its mount

Status: fixed, except for a limit.

## Found by

An independent tester (a model).

## Symptom

Five waiters on three mounts got a `flock` out of order.

## Cause

The unlock preceded the recall, so the mount kept the range for its next waiter.

## Fix

A grant says whether other sessions wait. The mount then returns the range at the unlock.

## Tests

`Locks.WaitersThatUnlockAtOnceAreServedInTheOrderOfTheirCalls` runs the case in the simulator, and fails without the fix.

`tests/reproducers/programs/later_lock_waiter_uses_grant_of_its_mount.py` showed the bug for the tester, and
passed with the fix.

## Cost

`LockReply` has a new field.

## What remains

On an overloaded machine the script once saw two waiters swap their order, so it is marked as a race. The cause is
unknown. It did not recur in 24 rounds at a load average above 300. Their calls were as little as 0.79 s apart, because
the `open` before each varies, so the script may have made them in the other order. It now waits until each caller
sleeps in `flock`. The shard also orders two claims wrongly if one is delayed for longer than the interval between them.

## Limit

This holds for any protocol. A shard cannot tell a delayed claim from an absent one, so a strict order would make each grant wait
for every mount, including a cut one. POSIX and Linux promise no order among waiters.
