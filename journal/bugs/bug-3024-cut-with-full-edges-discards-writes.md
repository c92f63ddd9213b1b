# Bug 3024: cut with full edges discards writes

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A long cut discards accepted writes once the backlogs fill the edges, and every build fails with `EIO`.

## Cause

A full edge refuses epochs, but the mount keeps accepting mutations. The recovery read only the edges, so the mount discarded epochs
that it still had.

## Fix

Each renewal names the client's last returned mutation. If the edges are exhausted before it, or unreachable, the coordinator asks
the client for the missing epochs, 2 MiB at a time. They are validated like those of an edge, under the leases and grants that the
recovering session still holds. A revoked credential supplies none, and an eviction ends the recovery.

After a cut, the coordinator can reach the edges before the client finds the leader. So each edge reports how far the client has
sealed, if it has heard from the client within 5 s, and "unknown" for 5 s after its start. The recovery then waits for the client,
for one lease period and at least 10 s. It does not wait for a client that the edges no longer hear from.

Space grants on the edges were the alternative. They would not have fixed bug 3074.

## Tests

`tests/reproducers/faults/cut_with_full_edges_discards_writes.py`

`EpochSupply.*` in `tests/client/epoch_supply_test.cpp`

## Cost

A recovery takes up to 5 s longer just after an edge has started, and up to one lease period longer for a mount that reaches its
full edges but not the servers. A mount that renews but uploads nothing delays it by eight periods. Edges of 0.4.0 report nothing,
so there the mount must arrive before the recovery ends.
