# The client's cache and operations

## Operations are retried, not suspended

A call may need leases on several shards, blocks, space and memory, and can lose any of them while it
waits for another. Coroutines would keep stale pointers across each wait, and g++ 12 miscompiles them.
Callback chains would need a check of everything after every wait.

An operation is instead a function that runs to completion or changes nothing. It names all that it
lacks, and runs again when one of them arrives (`wait-queues.md`). The fast path is a plain call, the FUSE adapter can compose a
permission check and a mutation atomically, and the simulator can treat each attempt as one instant.

The simulation found the cost of this design: an attempt that stops early forgets its later needs, and
two operations then took turns at losing one lease each (0.4% of seeds). The needs of all attempts
are now merged. See [simulation.md](simulation.md).

## Fixed blocks instead of extents

The starting design had immutable, content-addressed blocks on any shard, referenced by extents. That
needs an extent map on the client, reference counts or a collector, and authorization of block reads
by something other than the file's lease. A block that is partly overwritten also keeps its space.

File data is instead kept in aligned 64 KiB blocks under the file's own key. A write travels as a byte
range, so an append of 100 bytes sends 100 bytes. The costs: a file cannot exceed one server's disk,
a first partial write to an uncached block waits for it, and shards must borrow space from a pool
([space.md](space.md)). Frames, logs and RocksDB each have checksums, so blocks carry no digest.

## One map for leases and cache contents

A key is "readable" only if it is both leased and loaded, so absence needs no record, and eviction is
the same step as a recall without the release. The servers may therefore know of more leases than the
client. A request for a lease that is already held simply returns the records again.

Replies overtake recalls and commits. Instead of keeping a tombstone per object, each recall and
eviction leaves a barrier on the requests in flight: a range, a generation and a sequence. A barrier
per changed object was tried on paper and dropped, because a directory that is changed continuously
would void every grant for its other names.

## Prefetch

This is the first version. [prefetch.md](prefetch.md) describes its successor.

A global count of recent misses would let one path walk in a 40-million-file tree fetch tens of
thousands of objects. Misses are counted per directory instead, and the scope widens to an ancestor
only after misses under three of its children.

| Finding | Cause | Fix |
|---|---|---|
| Cold `rm -r` of 17,674 paths took 236 s | An `rmdir` miss prefetched the tree without edge backing. Each `unlink` then waited for its own upgrade, and the planner saw nothing to prefetch, because it counted any exclusive lease as held. | The planner compares with the requested mode. |
| A reader of a freshly written tree paid two recalls per directory | The first took the status, the second the entries. | A recall of the status also downgrades the entries that the reader desires. |
| A no-op build took 3.6 s against 1.3 s on an in-memory FUSE file system | More than 30 s had passed since the last mutation, so all exclusive leases had been downgraded. | Objects that the session created stay exclusive for 5 minutes. The price is that a cut office blocks them for that much longer after its last change. A request that upgrades whole ranges without resending their records would remove the trade-off; it was not built. |

## Large inputs and long uptimes

The random simulation uses small trees and files. A review for what it cannot reach found these
defects, each reproduced in `tests/client/scale_test.cpp`.

| Finding | Cause | Fix |
|---|---|---|
| A recall expired a healthy writer on a 1 Mbit/s connection | Only a commit counted as progress, and one batch took longer than a lease period to arrive. | While the coordinator holds a request for a missing batch, the limit is eight lease periods. Reporting uploaded bytes was rejected: a link that resets in a loop would report progress for ever. |
| A read did not complete while the same mount appended to the file | Evicting any modified block voided every fetch of the file. | It voids only the fetches of that block. |
| A producer and a consumer each kept 3,000 leases after 3,000 deleted files | Eviction finds leases through cached objects, and a deleted object has none. | When the lease count has doubled, ranges with many leases and no object are relinquished, which also frees them on the shard. |
| One operation that listed 40,000 long names never completed | It kept requiring its earlier range, of which the shard granted the same prefix each time. | A later part of a listing replaces the earlier need. |
| A write at depth 9,000 failed with `E2BIG` | One request named the pins of all ancestors. | The pins are requested in several rounds. |
| Cold `diff -r` of Linux waited 34 s in 400 calls | A full prefetch lasted longer than the 10 s of miss history, so each began small again. Data was read ahead only after a miss, and only 512 KiB of each file. | The history lasts 60 s: 15 lease requests instead of 100. While a third of the prefetched data is read, read-ahead continues without misses and takes 8 MiB of a file: 165 waiting reads instead of 301. Together 13 s of waiting (one run each, on a loaded machine). |
