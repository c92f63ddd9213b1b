# Bug 720: one changed address makes a grown cluster lose its leader

Status: fixed.

Found by an independent tester (a model). The fix of bug 657 caused it.

## Symptom

One bootstrap server was left, and got a new address in the cluster file. After the second of three restarts the shard had
no leader, and saves hung until the last server had the new file too.

## Cause

An added server takes a server with other addresses for all remaining bootstrap servers for a backup's copy. So the added
servers with different versions of the file ignored each other.

## Fix

While it ignores a server, an added server requests the maps of the other added servers, and accepts the bootstrap addresses
in their replies. It connects to the addresses in its own map, which no cluster file changes, so a copy cannot reply.

## Rejected options

Requiring two changed addresses, or trusting every added server, would have restored bug 657 for some clusters.

## Tests

`tests/reproducers/operator/changed_address_splits_grown_cluster.py` fails without the fix and passes with it. The script of
bug 657 still passes.

## Cost

While a server is ignored, each shard sends one request per second to each other added server. Added servers ignore a moved
bootstrap server until one of them has the new file. They could not reach it before that anyway.

## Later change

[Cluster ids](../cluster-ids.md) replaced the filter. If the last bootstrap server changes its address, the cluster file needs `previous_servers`.
