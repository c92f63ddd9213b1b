# The client's cache and operations

## Operations are retried, not suspended

A call may need leases on several shards, blocks, space and memory, and can lose any of them while it
waits for another. Coroutines would keep stale pointers across each wait, and g++ 12 miscompiles them.
Callback chains would need a check of everything after every wait.

An operation is instead a function that runs to completion or changes nothing. It names all that it
lacks, and runs again after each reply. The fast path is a plain call, the FUSE adapter can compose a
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

A global count of recent misses would let one path walk in a 40-million-file tree fetch tens of
thousands of objects. Misses are counted per directory instead, and the scope widens to an ancestor
only after misses under three of its children.

| Finding | Cause | Fix |
|---|---|---|
| Cold `rm -r` of 17,674 paths took 236 s | An `rmdir` miss prefetched the tree without edge backing. Each `unlink` then waited for its own upgrade, and the planner saw nothing to prefetch, because it counted any exclusive lease as held. | The planner compares with the requested mode. |
| A reader of a freshly written tree paid two recalls per directory | The first took the status, the second the entries. | A recall of the status also downgrades the entries that the reader desires. |
| A no-op build took 3.6 s against 1.3 s on an in-memory FUSE file system | More than 30 s had passed since the last mutation, so all exclusive leases had been downgraded. | Objects that the session created stay exclusive for 5 minutes. The price is that a cut office blocks them for that much longer after its last change. A request that upgrades whole ranges without resending their records would remove the trade-off; it was not built. |
