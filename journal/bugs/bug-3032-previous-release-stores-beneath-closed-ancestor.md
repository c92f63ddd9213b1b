# Bug 3032: previous release stores beneath closed ancestor

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On a new cluster, a restricted mount that reports format 3, as 0.3.0 does, commits changes beneath a closed ancestor.

## Cause

The servers skip the check of ancestors for sessions of format version 3, whose saved epochs could otherwise be rejected. A new cluster
started at version 1 like an old one, and admitted such sessions until `admin finalize-upgrade`.

## Fix

The leader that creates the root shard's first records stores a map with the latest `format_version` and `min_peer_format_version`. A shard
that has only the cluster file's map admits no older mount. `admin status` names an upgrade that is not finalized.

## Cost

A new cluster admits no mount, edge or server of an older release.

## Tests

`tests/reproducers/leads/previous_release_stores_beneath_closed_ancestor.py`

`NewCluster.StartsFinalizedWithoutAReportFromEveryServer` in `tests/placement`
