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
| For a session to charge its recalled grant, or for the erasure of deleted objects | 5 s per round |
| For a shard that does not answer | 10 s per round |
| For further rounds | See [early refusals](#early-refusals) |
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

## Early refusals

One of 323 fills under faults got `ENOSPC` with a reported usage below 70%. Later runs traced such
samples to the check itself: another thread deleted files between the `ENOSPC` and the `statfs`.
Reading the code had by then given three real ways to an early refusal:

1. A round gave up on a holder after 5 s, but a crashed holder keeps its grant for a lease period
   and its recovery. One speculative grant is up to a quarter of the free space.
2. A round gave up on a shard without a leader after 10 s, and its idle allowance stayed unused.
3. A round did not wait for the blocks of a deleted file, which are erased in later steps.

Each shard now reports the recalled grants that it still expects, and a silent shard counts with its
whole allowance. The round is repeated while that sum covers the request and is at least an eighth
of the used space. Without the second condition, a cut office that holds a few megabytes would turn
every `ENOSPC` of a really full file system into a wait without end. An active session that charges
nothing for two lease periods is no longer expected, so a faulty client cannot block writers.

A one-hour run later found a fourth way. A mount had unlinked 21 large files 0.3 s earlier, and its
epochs were still waiting for `fold_time`. Only the recall of an unused grant caused a flush, and it had
none. A deletion needs no grant at all, so a shard now records each session that asks it for space or an
exclusive lease. A round has all of them flush, and waits for a request that follows the flush. Committing
deletions at once when space is scarce was rejected by reasoning: it leaves a window of one round trip.
Mounts of 0.1.0 are not recorded, because they would not answer.

## Unequal and disjoint servers

### Problem

A session created objects only on its home shard. With 6 servers and 3 replicas, one writer got
`ENOSPC` at 51% of `df`, when three servers were full and three were empty. Every earlier test had
all shards on all servers, which hid this. With unequal disks `df` assumed that all shards fill
evenly, and new sessions avoided every shard with less than half the best one's space, so all went to
one shard.

### Options

| Option | Why not |
|---|---|
| Move to another shard after a refusal | A file cannot leave its shard, so the file that is being written fails. |
| Always create on the shard with the most space | It sends all sessions to one shard of an empty cluster with unequal disks. It can also strand space: a shard on three servers blocks every shard that shares one of them. |
| Report the optimum of the linear program as the size | Its solutions give some shards nothing, and those shards still hold directories. |
| Max-min fair shares (chosen) | The sum can be below that optimum, but it is reachable, stable and cheap to compute. |

The pool lists the shards that have at least half as much of their share left as the best one. It
first drops those on which a file could grow less than 1 GiB and less than half as far as elsewhere.
The list travels in the replies to space requests, which become more frequent as grants shrink. A
session stays on its home shard while that is listed, because other shards make its batches
cross-shard.

The pool knows allowances, not usage. That counts uncommitted writes, which a report of used space
would miss by several seconds. In return, a shard must give back a large free allowance without
being asked, or it would look full for ever after a deletion.

### What failed

Clients first followed the list in any shard's reply. The root shard answered from its own allowance
with a list from before the cluster had grown, and sessions left their new home shards. Only the
shard on which a session creates is now followed.

The simulator then found `ENOSPC` at 67% and 75% with four writers. Their idle grants on one shard
made it look full, so they kept creating on another until a file failed there. The refusal recalled
those grants, one file too late. The pool now has all grants recalled when half as much is available
as is lent, and again at each halving. It skips this while all shards have the same available space,
as they do when every server holds every shard.

### Results

`FillCluster`, with files of 256 KiB. The figures are percent of `df` at the first `ENOSPC`, in the
first fill and after deleting everything.

| Server capacities (MiB), replicas | `df` (MiB) | 1 writer | 7 writers |
|---|---|---|---|
| 6 x 24, 3 | 48 | 98, 98 | 98, 98 |
| 6, 6, 6, 42, 42, 42, 3 | 48 | 98, 98 | 98, 97 |
| 12 and 48 alternating, 3 | 24 | 95, 95 | 96, 97 |
| 3 and 6 x 30, 3 | 43 | 98, 98 | 95, 98 |
| 2, 8, 16, 22, 1 | 48 | 97, 97 | 95, 96 |

A real mount that wrote 4 MiB files to 6 servers reached 99%, against 51% before. One file that
outgrows its servers still fails early, until file data can live on other shards.

### The size beside the optimum

Servers of 64, 128, 128, 128 and 128 MiB with 3 replicas report 171 MiB, although a third of their
total is 192 MiB. A capacity that the pool had not learned yet was a wrong guess: the size was constant
under load, and a writer got `ENOSPC` at 168 MiB. 192 MiB is the optimum of the linear program, and
needs two of the five shards to stay empty. Their leaders would get no sessions, so the shares stay.

The sum of the shares is no upper bound, however. On alternating servers of 64 and 128 MiB, writers
stored 132 MiB while `df` showed 128 MiB as both size and usage. The pool now also divides the capacity
that the shards' reported usage leaves, and reports the larger total. Using only that second total
would shrink the size whenever a large file strands space, and so hide an early `ENOSPC`.

## Real disks

### Problem

The pool counts logical bytes against a capacity that is fixed at the first start. Three things
break that on a real disk:

- Raft logs had fixed limits, up to 512 MiB for each replica.
- RocksDB frees a deleted blob only when later writes cause compactions.
- Another program can fill the disk, and `ENOSPC` aborted the server, again at each restart.

### Choice

- **Budget.** The flush interval, the log limit and the segment size scale with the reserve of one
  replica. An interval that one large batch has enlarged is not kept for lagging followers.
- **Collection.** A thread compacts a store once its deletions could free an eighth of its blobs.
  While the store is idle or the disk is nearly full, it also rewrites the oldest eighth of the blob
  files in each step. One forced collection of all files would need a second copy of the live data.
- **Headroom.** Each replica reports half of its free disk space to its leader, which keeps the
  shard's unused grants below the lowest report and recalls them when it drops.
- **Ballast.** An unlinked, allocated file is released when the disk fills up. Allocating the whole
  capacity would make grants exact, but would take most of a developer's disk for a local cluster.
- **Waiting.** A log or RocksDB write that gets `ENOSPC` is repeated until it succeeds.

The ballast is a fixed amount, so it does not cover every grant. If the mounts have accepted more
than it holds, their saves wait for an operator.

### What failed

- With the writes repeated, a server still died in 3 of 7 runs of
  `test_small_disk_is_filled_and_emptied_repeatedly`. RocksDB writes its `LOG` file past the wrapped
  file system, and Debian's build fails an assertion on the next write after an error. RocksDB's
  errors now go to the process's log.
- In those runs the shared disk of the local cluster reached zero: each edge had taken the share of
  a whole server. Edges now get a quarter of it.
