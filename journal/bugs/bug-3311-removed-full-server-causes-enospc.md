# Bug 3311: A removed server with a full disk makes every write fail, on a file system that is 1% full

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A removed server with a full disk made each create fail with `ENOSPC`, on a file system that was 1% full.

## Cause

That server could not store the map, so its replicas kept their connections. `report_server_limits` took the fullest disk of all connections.

## Fix

Only the hosts of the shard's current placement count, and a new map recomputes the limit.

## Tests

`tests/reproducers/core/removed_full_server_causes_enospc.py`.

## Cost

None is known.
