# Bug 16: retiring edges are not listed while a shard has no leader

Status: fixed.

Found by an independent tester (a model).

## Symptom

The operator emptied edges that `admin status` no longer listed, and a saved file was lost.

## Cause

The list came from the sessions of the shards that answered.

## Fix

The map records each edge that leaves its site, by a command or through the cluster file. It is
dropped only when every shard, with the current map, reports no session on it. The text also says
when sessions are not counted.

## Tests

`tests/reproducers/operator/retiring_edges_unlisted_without_leader.py` passes. So does
`tests/placement/report_test.cpp`.

## Cost

One more map version for each retirement.
