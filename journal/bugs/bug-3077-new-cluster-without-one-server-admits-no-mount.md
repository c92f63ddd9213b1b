# Bug 3077: new cluster without one server admits no mount

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A new cluster that loses one server early admits no mount, even after `declare-lost`.

## Cause

A new cluster started at format version 1, and raised it only once every server had reported its release.

## Fix

It starts at the latest version; see bug 3032. The simulator no longer excuses a client that waits for that report.

The script first expected a mount without `declare-lost`, although one server had never run. The shards wait for such a server on purpose:
empty disks cannot tell a new cluster from one whose only copy is on the silent server. The script now declares it lost, and still fails on
0.4.0.

## Tests

`tests/reproducers/scale/new_cluster_without_one_server_admits_no_mount.py`

## Cost

That of bug 3032.
