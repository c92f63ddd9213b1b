# Bug 3309: A leader whose port drops full-sized packets keeps its term, and its shard stops

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

`tests/reproducers/core/leader_with_mtu_mismatch_stops_shard.py`

- **Symptom.** A save of 100 KiB does not return in 50 s, although four of five servers and the mount are fully connected. No election and no relay starts.
- **Promises.** F1, F16, if an MTU mismatch counts as a failed server or link. The manual names only crashes, pauses and cuts, so this is at the border.
- **Runs.** 2 of 2. The control, a port that drops everything, saves within a second.
- **Cause (read).** Keepalives and renewals are small, and use the control connections. `has_responsive_quorum` counts their replies, and the mount reconnects to the same leader
  every 25 s. Nothing reacts to bulk connections that make no progress. Compare 3057.
- **Fix.** Let a mount whose bulk transfer stalls ask for a relay, and let a leader hand over when its entries reach no majority for 10 s.

## Fix

`net/segment_limit.cpp` inspects each TCP socket as it closes. A large segment that was retransmitted twice shows the fault if small packets pass: the peer's FIN has
arrived, or the connection is new. For ten minutes the process then sets `TCP_MAXSEG` to 1,024 on its listener and its new connections, which limits both directions.
A paused peer causes no retransmission, and a partition passes no FIN.

| Rejected option | Reason |
|---|---|
| A relay | The follower's full-sized packets reach the leader no better. |
| A handover | The successor needs the whole log, and the leader sees no stalled entry if the mount's batch never arrives. |
| Small segments after each timeout | It would slow down the connections after every pause. |

## Tests

`tests/reproducers/core/leader_with_mtu_mismatch_stops_shard.py`

## Cost

The first stalled connection must time out: 3 s between servers, and 25 s for a mount. A one-way partition looks the same, and causes small segments too.
