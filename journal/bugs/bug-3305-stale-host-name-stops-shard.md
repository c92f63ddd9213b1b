# Bug 3305: A host name that leads to another server for 3 s stops a shard for good

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After a host name had led to another server for 3 s, the shard had no leader for good, or one server stayed `down`.

## Cause

Nothing checked which server had accepted a connection. It stayed open, so the name was never resolved again.

## Fix

`ReplicaHello` names its destination, and another server closes the connection. That covers the connections for packs too. `ServerMonitor` closes a connection whose report has another id.

## Tests

`tests/reproducers/core/stale_host_name_stops_shard.py`.

## Cost

`ReplicaHello` has one more field. It was not measured.
