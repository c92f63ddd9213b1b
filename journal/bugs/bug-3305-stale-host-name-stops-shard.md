# Bug 3305: A host name that leads to another server for 3 s stops a shard for good

Status: open.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

`tests/reproducers/core/stale_host_name_stops_shard.py` (also with `--one-server`)

- **Symptom.** Long after the name service is right again, the shard has no leader and saves block: "wait for server 1. It runs, but the other servers cannot
  reach it". With `--one-server`, that server stays `down` and the shard `degraded`.
- **Promises.** F1, F2, M10 (no server is down, so the shard "continues once they have started").
- **Trigger.** Host names in the cluster file, as in docs/deployment.md. Two servers restart with each other's IP address, and the name service lags. Or one record is
  wrong for a moment while its server restarts.
- **Runs.** 1 of 1 for each variant so far; both controls pass.
- **Cause.** Nothing checks which server has accepted a connection. `RaftTransport::get_connection` keeps sending server 1's messages to server 2 over a healthy
  connection, so it never resolves the name again. `ServerMonitor::connect_to_server` ignores the report with the wrong id, but keeps its connection too.
- **Fix.** Name the destination in `ReplicaHello` and `ServerProbe`, and close the connection on a mismatch. Edges already have such a check.

## Tests

`tests/reproducers/core/stale_host_name_stops_shard.py`
