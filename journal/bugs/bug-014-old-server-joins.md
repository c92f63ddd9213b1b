# Bug 14: an old server joins a cluster of a newer format

Status: fixed.

Found by an independent tester (a model).

## Symptom

A 0.1.0 server with an empty disk copied a shard, led it, and returned the content from before saved
writes.

## Cause

Only the `cluster-map` file stopped an old release.

## Fix

Each Raft connection states the newest format that its sender reads. A replica ignores a peer below
the cluster's format, also on connections from before the raise. That peer cannot verify its log, so
it neither votes nor leads. The logs and `admin status` name it.

## Tests

`tests/reproducers/operator/old_server_joins_format_2_cluster.py` passes.
`tests/placement/mixed_release_test.cpp` and `tests/cluster/test_mixed_releases.py` cover 0.2.0 too.

## Cost

One field in `ReplicaHello`.

## Limit

0.1.0 and 0.2.0 send the same hello, so a cluster that still has format version 2 cannot exclude
0.1.0.
