# Bug 547: a running mount misses a site's changed settings

Status: fixed.

Found by an independent tester (a model).

## Symptom

After `edge_replica_count` rose from 1 to 3, two of three mounts kept saving to one edge.

## Cause

The cluster file changes the sites without a new map version, and a leader sends only newer versions.

## Fix

A mount asks its leader for the map after each reconnection, which follows every restart of that leader.

## Tests

`tests/reproducers/operator/mount_ignores_changed_edge_replica_count.py` failed before the fix, and passed in one
run with it.

## Cost

One request per mount and reconnection.
