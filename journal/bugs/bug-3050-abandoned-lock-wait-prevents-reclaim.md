# Bug 3050: abandoned lock wait prevents reclaim

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A lock wait that another mount abandoned long ago makes the holder lose its lock at an expiry.

## Cause

The mount did not tell the shard that a waiting call had ended. The shard granted the claim at the holder's expiry, which broke the
retained lock.

## Fix

The destruction of a claim that was sent and is undecided sends a new request.

## Tests

`tests/reproducers/mount/abandoned_lock_wait_prevents_reclaim.py`

`LockReclaim.AnAbandonedWaitDoesNotPreventIt`

## Cost

One request per abandoned wait.
