# Leases

## Problem

A build makes millions of lookups and mutations, and a round trip costs 40 ms, so nearly all of them
must run under leases that the client already holds. One shard may have 1,000 holders on the same
tree. A new leader must serve at once, so leases are replicated, and their records must stay few.

`docs/internals/leases.md` describes the result. The decisions in the next two sections were made by
reasoning; only the section "Measurements" has numbers.

## Protocol

| Decision | Alternative | Reason |
|---|---|---|
| A key is `(inode_id, position)`, and an entry's position is the hash of its name | Variable-length keys that contain the name | Keys are 16 bytes and compare as two integers. The position doubles as a stable `readdir` offset. Colliding names share a lease, which costs only concurrency. Leases on name prefixes are impossible. |
| Five ordered modes | Shared and exclusive, with flags and an open-file table | Open references, ancestor pins and edge backing fit one table. A grant is a maximum and a recall a minimum. |
| A voluntary release is a recall that the holder requests | A release message with ranges | A release could cross a grant of the same range in flight, and remove a lease that the client then uses. A shard grants nothing that overlaps an outstanding recall, so no such race exists. It costs one more round trip, which no operation waits for. |
| Waiters and recalls are volatile | Replicating them | Clients repeat their requests. The term is in the high bits of a generation, so an old release matches nothing. |
| A reply carries the records of leases that were already held | Only new records | The client may evict without telling the shard. |

## Shard

**Table.** A range map has the holders of each run. Splitting a run copies its holders, so they are bit
sets over dense session slots: 128 bytes for 1,000 sessions, against 8,000 for a vector of ids.
`lease-storage.md` describes how the table is stored. The measurements below are from its first form,
which was wholly in memory and had one record for each key at which a session's mode changes.

**Gaps.** A build deletes temporary files, which leaves unused ids between its objects. A prefetch
adds such a gap when both neighbors have the same mode. A recalling prefetch takes a held gap only
up to 256 ids, because a longer one is probably the writer's stock of fresh ids.

**Fairness.** A waiter reserves its required ranges against later requests and all prefetches. That
alone would let one `chmod /`, blocked by the pin of a cut office, stop every other client's path
walk. So a waiter that conflicts with a lease which survived a revocation reserves and recalls
nothing until the holder's session ends.

**Contention.** An object stops being edge-backed after three recalls by alternating sessions, each
within 30 s of the previous one. Two would be too few: reading a tree and then rebuilding it takes
two. Neither number is tuned.

**Many waiters with prefetches.** The grants of one pass over the waiters share 65,536 records, with
at least 512 each. Otherwise 200 waiters could occupy the shard for 200 full walks.

**Orphans.** When a writer marks an object unreferenced and nobody else holds it, the shard destroys
it and leaves the writer's range whole. Otherwise the shard drops the writer's lease on the access
key, so the only later question is whether any holder remains. Destruction is never credited
against a charge, because another session may delay it.

**Block lengths.** Exact accounting needs the length of each deleted block. Scanning the blocks would
read the whole file, so each has a second record with its length.

## Measurements

A throwaway driver ran the participant on the fake shard of `tests/participant`: the paged record
store over an in-memory map, without Raft, RocksDB or the network. g++ 12 `-O2`, jemalloc, thread
CPU time, three runs. Other builds shared the 32-core machine, at a load of about 42.

The tree has 84,882 objects, with 15 files per directory and a gap after every fourth file. A part
has about 5,000 mutations.

| File size | Create: validate | Create: apply | Unlink: validate | Unlink: apply |
|---|---|---|---|---|
| 0 | 1.0–1.2 µs | 1.3–1.8 µs | 1.5–1.9 µs | 1.4–1.8 µs |
| 300 bytes | 0.9–1.1 µs | 1.7–2.4 µs | 1.4–1.9 µs | 1.4–1.9 µs |
| 4,000 bytes | 1.0–1.2 µs | 2.7–3.5 µs | 1.4–1.7 µs | 2.4–3.1 µs |

The target of 1 million mutations/s on 20 servers leaves 20 µs per mutation on one leader thread per
server. Passing the decoded records from validation to application would save at most one read, and
was not built.

| Case | Result |
|---|---|
| Prefetch of the whole tree from a cold page cache, no inline data | 4 requests, 4.6 MB, 186–230 ms |
| The same with 300 bytes inline in every file | 9 requests, 28.8 MB, 220–277 ms |
| Lease records afterwards, reader and writer together | 8–10 |
| Ending one of 1,000 sessions that share 100,000 objects, each with 10 holes | 0.23–0.41 ms |
| Truncating a file of 65,536 blocks to zero | 30–55 ms in one task |

**A wrong guess.** At first every waiter recalled its conflicts in every pass, so that all recalls
would run in parallel. Sharing made the repeats send nothing, but each waiter still enumerated all
holders. Now a waiter behind a conflicting one recalls nothing. With 600 readers of one key and 200
waiting writers, and one pass per release, serving everyone took:

| Variant, run alternately | CPU time |
|---|---|
| Every waiter recalls | 10,410, 11,336 and 11,480 ms |
| Only waiters without an earlier conflicting waiter recall | 105, 112 and 103 ms |

The cost is that a queued waiter's other recalls start later.

## Restricted credentials

`trust.md` describes how grants and parts are authorized.

## Other open points

- Truncation erases its blocks in one task, about 1 s for 100 GiB by extrapolation. Only destruction
  is incremental.
- Only the moves of restricted credentials are checked for cycles. Other clients' pins exclude them.
