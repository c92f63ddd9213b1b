# Bug 3309: A leader whose port drops full-sized packets keeps its term, and its shard stops

Status: open.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

`tests/reproducers/core/leader_with_mtu_mismatch_stops_shard.py`

- **Symptom.** A save of 100 KiB does not return in 50 s, although four of five servers and the mount are fully connected. No election and no relay starts.
- **Promises.** F1, F16, if an MTU mismatch counts as a failed server or link. The manual names only crashes, pauses and cuts, so this is at the border.
- **Runs.** 2 of 2. The control, a port that drops everything, saves within a second.
- **Cause (read).** Keepalives and renewals are small, and use the control connections. `has_responsive_quorum` counts their replies, and the mount reconnects to the same leader
  every 25 s. Nothing reacts to bulk connections that make no progress. Compare 3057.
- **Fix.** Let a mount whose bulk transfer stalls ask for a relay, and let a leader hand over when its entries reach no majority for 10 s.

## Options

None was built.

- A relay does not help, because the follower's full-sized packets reach the leader no better.
- The leader cannot hand over, because its successor needs the whole log. It would have to step down, yet it sees no stalled entry if the mount's batch never arrives.
- `TCP_MAXSEG` on a new connection limits both directions, and would cure the cause. The connecting end cannot tell lost inbound packets from a paused peer, so a fallback
  after each timeout would slow down connections after every pause. `net.ipv4.tcp_mtu_probing` does this properly, but has no socket option.

## Tests

`tests/reproducers/core/leader_with_mtu_mismatch_stops_shard.py`
