# Bug 13: a new mount accepts a partly upgraded cluster

Status: fixed.

Found by an independent tester (a model).

## Symptom

An old shard rejected a `chmod` of a new mount, which discarded the saved files after it.

## Cause

The mount checked only the release of its home shard's leader.

## Fix

This release has format version 3, and a client opens a session only with a map of that version.
Otherwise it asks the root shard, which refuses it if a running server is older, and makes it wait
if one does not answer. [Bug 14](bug-014-old-server-joins.md) and [bug
15](bug-015-format-raised-during-rollback.md) keep old servers out from then on.

## Tests

`tests/reproducers/operator/new_mount_on_partly_upgraded_cluster.py` passes.
`tests/placement/mixed_release_test.cpp` and `tests/cluster/test_mixed_releases.py` cover an old
server inside and outside the lead of shard 0. The second runs the binaries of 0.1.0 and 0.2.0, also
through a rolling upgrade under load.

## Cost

A new format version. No new mount starts while a server that has never run this release is down,
until it returns or is removed. A mount takes no further round trip after that.
