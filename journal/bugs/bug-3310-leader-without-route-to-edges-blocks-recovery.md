# Bug 3310: One server without a route to an office blocks a dead mount's recovery, and permits its eviction

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

`tests/reproducers/core/leader_without_route_to_edges_blocks_recovery.py`

- **Symptom.** A read of the dead mount's saved file has not returned after 40 s (lease 4 s). `admin evict` then succeeds and takes the saved file out of the file system,
  although all edges run and four of five servers reach them.
- **Promises.** F4, M12, M13 ("refused while ... its edges answer").
- **Trigger.** The links from the home shard's leader to one office's edges fail, and a mount there dies. The mount keeps saving on its edges beforehand.
- **Runs.** 2 of 2. The control, the same links of a follower, passes.
- **Cause.** `EdgeLink` connects only from the leader, and `EdgeRecovery::is_blocked` uses only its view. Mounts and shards have a relay for such a fault (F16); edges have none.
- **Fix.** Relay the request through a follower, or hand over to one that reaches the edges. Ask the followers before an eviction.

## Fix

Once a link to an edge has failed, or has been silent for 500 ms, `EdgeRouter` asks all members of the shard in parallel to relay a listing. The links of recoveries and exports
then use the first member that has succeeded. The relay reports the edge's credential with each reply, for the quorum and the revocations. While a relay is known, an edge counts as
unreachable only after 30 s without progress, so a real partition permits the eviction as early as before.

A handover was rejected, because it would rotate the leadership during every partition.

## Tests

`tests/reproducers/core/leader_without_route_to_edges_blocks_recovery.py` and `EdgeRecoveryTest.FollowerRelaysToEdgesThatTheLeaderCannotReach`.

## Cost

While a recovery waits for an edge, each member of its shard tries to connect to it, at most once a second. Followers of 0.4.0 do not relay. Discards are not relayed, and wait for the route.
