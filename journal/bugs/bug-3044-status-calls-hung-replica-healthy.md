# Bug 3044: status calls hung replica healthy

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`admin status` called a replica with a hung disk healthy, so the operator stopped the next server and saves blocked.

## Cause

`has_caught_up_to` compared only the applied index, which advances in memory. The leader always counted as healthy, and an idle shard wrote nothing that could hang.

## Fix

A member, the leader included, is healthy only if it has synced what the leader had applied a second ago. Each `confirm_healthy_members` appends an empty entry,
which a member must sync within a second.

## Tests

`tests/reproducers/core/status_calls_hung_replica_healthy.py`.
`RaftHealth` in tests/raft covers an idle follower and an idle leader.

## Cost

`admin status` and `epochfs status` cause one sync on each replica, and at most ten entries a second. A replica whose syncs take over a second is reported as not healthy.
