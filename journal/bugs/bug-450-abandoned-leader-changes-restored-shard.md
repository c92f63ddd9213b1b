# Bug 450: a leader of an abandoned history changes a restored shard

Status: fixed.

## Found by

A developer (a model) who fixed bug 347.

## Symptom

A server that was added after the backup returned, and led its own copy of some shards. The restored mounts then
failed with `EIO`.

## Cause

Replicas compared their histories, but the leaders of different shards did not.

## Fix

`PeerHello` carries the sender's map. A leader refuses it if the maps have diverged and place either shard on
different servers. With equal placements the shards are copies from different times, which must stay readable for
`fsck`.

## Tests

`tests/cluster/test_abandoned_history.py` failed before the fix, and passes.

## Cost

Each connection between leaders starts with a map.
