# Bug 3449: a link that returns briefly in a long cut discards accepted writes, if the edges are full

Status: fixed.

Found by an independent tester (a model). It is a remainder of bug 3024.

## Symptom

The recovery reads all that the edges have, and the mounts start to upload the rest. The link fails again for over a lease period. Each mount that had not finished discards its epochs.

## Cause

The edges' earlier answers stayed a quorum, so the timeout for the client ended the recovery although its whole office was silent.

## Fix

The recovery polls the edges while it waits for a client. The timeout starts over while a majority of them has not answered for 2 s.

## Tests

`tests/reproducers/faults/second_cut_with_full_edges_discards_writes.py` and `EpochSupply.IsAwaitedThroughoutASecondCut`.

## Cost

Two requests per second to each edge during that wait. If the office never returns, the session needs `admin evict`, as in any other cut.
