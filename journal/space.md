# Space

## Problem

A client accepts a write before any server sees it, so the space must be reserved beforehand. The
capacity is shared by all shards, and by all shards on one server. Reserving far ahead keeps writes
local, but strands space when the file system is nearly full.

## Choice: a pool, allowances and grants

The root shard's pool lends allowances to shards, and a shard grants parts of its allowance to
sessions. A fixed split of the capacity was rejected without being built: new objects go to the
session's home shard, so one writer could fill only that shard's share.

Every amount on the wire is a total since the start (lent, returned, granted, charged). A repeated
or lost message therefore needs no request table, and a new leader repairs its view with one
exchange.

A request has a required and a desired amount.

- The required amount is lent and granted entirely or not at all. With partial loans, one oversized
  `fallocate` would empty the pool while it fails, and make other writers fail too.
- Beyond it, a request gets at most a quarter of what is free, so grants shrink geometrically. The
  desired amount never causes a recall.

A required amount that is not available escalates: the pool, then the idle allowances of all shards,
then the idle grants of all sessions, then a refusal. The requesting shard drives these rounds, so
the pool never waits and has no state but its counters. A shard makes no speculative grant while it
is reclaiming, because that grant would escape the recall.

| Wait | Limit |
|---|---|
| For the pool, when the shard can serve the required amount alone | 0.5 s |
| For a session to charge its recalled grant | 5 s |
| For a shard that does not answer, over both rounds | 15 s |
| For the pool, when the shard cannot serve the required amount | none: a refusal could be wrong |

## Server capacities

A replica names its server's capacity in the first message of each Raft connection, and the leader
passes on what it knows in each exchange with the pool. A server that has never reported sets no
limit, so one that is down does not block a new cluster. If it turns out to be smaller than what was
lent, the pool lends its shards nothing more.

## Results

Simulated cluster, 256 MiB, four shards, production clients writing 128 KiB in turn
(`FullFileSystem`):

| Writers | File data at the first `ENOSPC` |
|---|---|
| 1 | 268,173,312 bytes (99.9%) |
| 6 | 268,173,312 bytes (99.9%) |

With grant recalls disabled, the six-writer test and
`OneWriterFillsItDespiteIdleGrantsOnOtherShards` fail. With a pool that ignores its limit, the test
process first wrote until it was killed. The write loops now stop at the capacity, and fail.

## Open

- A holder that needs more than 5 s to flush, or is unreachable, keeps its grant, and the request is
  refused although part of that grant may be idle.
- A shard returns its allowance only when another one asks. Until then, speculative grants elsewhere
  are smaller than they could be.
