# Bug 3304: `admin status --wait` succeeds while a restarted bootstrap server is still opening its storage

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`admin status --wait` printed `down`, `degraded` and `settled`, and succeeded while a restarted server opened its storage. A rolling restart then stopped the next one.

## Cause

`has_unfinished_server` ignored unreachable bootstrap servers, and the replicas of all unreachable servers.

## Fix

It waits until every replica of every placement is healthy, and for each active server except a lost bootstrap server.

## Tests

`tests/reproducers/operator/status_wait_ignores_starting_server.py`.

## Cost

`--wait` times out while a dead server still has replicas.
