# Bug 730: a removed server's map refuses a mount and an eviction

Status: fixed.

Found by an independent tester (a model) who tested the fix of
[bug 673](bug-673-emptied-removed-server-misleads-admin.md).

## Symptom

While a removed server ran with an empty disk, a mount of an added site exited with "the cluster has no site named",
and `admin evict` failed for the sessions of an added shard.

## Cause

`SessionOpener` checked the site and the home shard against the first map that it received. `AdminConnection` did so
with the shard of each request.

## Fix

If the first map lacks the site or the home shard, the mount asks the leader of shard 0 for its map. A command surveys
the replicas before it refuses a shard.

## Tests

`tests/reproducers/operator/emptied_removed_server_refuses_mount_and_eviction.py` failed before the fix and passes
with it.

## Cost

A mount reports an unknown site only once shard 0 has a leader.
