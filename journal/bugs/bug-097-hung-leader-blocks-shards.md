# Bug 97: a hung server disk blocks mounts after the failover

Status: fixed.

Found by an independent tester (a model).

## Symptom

Mounts waited for minutes although the shard had a new leader.

## Cause

The network threads of the hung server kept sending keepalives. The other shards counted those bytes
as progress, and never asked who leads.

## Fix

Only replies count as progress between shards.

## Tests

`tests/reproducers/faults/hung_server_disk_blocks_other_shards.py` passes.

## Cost

A shard whose requests wait for over 0.8 s asks another replica for the leader ten times a second.
