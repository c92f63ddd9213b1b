# Bug 98: one broken link blocks a mount

Status: fixed.

Found by an independent tester (a model).

## Symptom

While the packets from one of five servers to another server, or to a mount, were dropped, calls
waited although every shard had a majority.

## Cause

Shards and clients reached a leader only directly.

## Fix

A follower relays the connection for a shard that has not reached the leader for 3 s, and for a
client to which that leader has been named in vain for 5 s. It passes on the client's credential,
which the leader accepts only from a server. The leader handles the connection like a direct one.

## Rejected options

Moving the leadership: it would return to the preferred leader, and any client could cause
elections.

## Tests

`tests/reproducers/faults/one_broken_link_blocks_healthy_shards.py` passes. The two `BrokenLink`
tests cover shards, a client that keeps its session, and a relayed client that claims another
credential. The simulator checks the quorum of a relayed reply on its first hop.

## Cost

A relay adds a hop, and lasts until the connection closes or the term ends. A leader that is stalled
for about 10 s causes relays too. A mount needs about 10 s to start one, so a much shorter lease
expires first.
