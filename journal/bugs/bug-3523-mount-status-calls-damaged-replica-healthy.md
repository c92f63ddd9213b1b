# Bug 3523: a mount's `status` lists damaged replicas as healthy

Status: fixed.

Found by an independent tester (a model).

## Symptom

With one block damaged on all replicas, `admin status` named no healthy server, and `epochfs status` named all three.

## Cause

Only the `admin` client subtracted the damaged replicas. The metric `shard_healthy_replicas` and the balancing of replicas used the leader's list too.

## Fix

The leader omits them from each status and report. The `admin` client still does so for older servers. A follower reports its damage at once to each leader,
instead of within a second.

## Tests

`tests/reproducers/core/mount_status_calls_damaged_replica_healthy.py` and `RaftDamage.LeaderLearnsOfDamageBeforeThePeriodicReport`.

## Cost

The replicas of a damaged shard are not moved for balance.
