# Bug 3311: A removed server with a full disk makes every write fail, on a file system that is 1% full

Status: open.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

`tests/reproducers/core/removed_full_server_causes_enospc.py`

- **Symptom.** `admin status` shows the server `removed` and all shards healthy elsewhere, and `df` shows 4 GiB available. Each create gives `ENOSPC` until that server is stopped.
- **Promises.** S3, S12, M4.
- **Trigger.** Another program keeps filling one server's disk, and the operator drains that server. The manual does say to stop it once it is `removed`.
- **Runs.** 3 of 3. The control, a program that stops at its first `ENOSPC`, passes.
- **Cause.** The server cannot store the map, so its replicas stay and keep their connections. `report_server_limits` (src/server/node/shard_node.cpp) takes the fullest disk
  of all inbound connections, not of the members.
- **Fix.** Count only the servers of the current membership.

## Tests

`tests/reproducers/core/removed_full_server_causes_enospc.py`
