# Bug 1110: a removed server with an empty disk keeps its replicas

Status: fixed.

Found by `simulate` seed 7200012881 at 8f69444d.

## Symptom

A removed server restarted with an empty disk, created the replicas of the cluster file, and logged for good that they wait for
the added servers. They served nothing, but the audit compared them with the members.

## Cause

A server without a stored map adopts one from the root shard's leader, or from a majority of that shard's servers. The leader stops probing a
removed server once that has the map. The cluster file listed only one of the root shard's three current servers.

## Fix

A server that is offered a map which has removed it contacts the root shard's servers of that map. Probing removed servers for
ever was rejected, because their addresses may be reused.

## Tests

`ServerChange.RemovedServerWithAnEmptyDiskErasesItsReplicas`. The fix removed the trigger of bugs 673 and 730, so their scripts now also keep the
removed server from reaching the added ones.

## Limit

A removed server that can reach none of the servers that it knows keeps its outdated copies. They serve nothing.
