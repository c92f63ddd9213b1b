# Storage layout

## Problem

A created file is two records, an inode and an entry, and the leader reads both keys first to
validate the batch. With one RocksDB record per key, every replica pays two memtable inserts and
their compaction for each file, and the leader pays two `Get` calls. Earlier measurements put that at
0.14-0.20 million files/s per core, against a target of a million committed mutations/s.

Packing adjacent records into pages removes most of those calls, but a change to one record then
rewrites its page, in the Raft log of five replicas too. The question is the page size.

## Method

    storage_layout_bench /tmp/scratch --page-bytes 0 1024 2048 4096

The benchmark runs the storage work of one shard on a real disk: the record store and serialization
(*leader*), then parsing, the append log with a sync per batch, RocksDB, flushes and compactions
(*replica*, which every member pays). It has no consensus and no network. 600 interleaved clients
create 3 million files with ascending inode ids, 50 per directory, with 100-byte inodes. The scattered
phases pick 100,000 files uniformly, 1,000 per batch, and start with an empty page cache; the files
are in the kernel's cache. Page size 0 is the baseline, one record per key.

The machine (32 AMD EPYC vCPUs, ext4 on virtio, Debian's RocksDB 7.8, jemalloc) was shared with other
builds, at a load average of 36-56. The four layouts ran side by side, three times. Wall times varied
up to sixfold, so the tables give CPU time. Compaction left over from one phase is charged to the
next, which inflates the replica's figures in the short phases, above all for the baseline.

## Results

CPU µs per file, leader + replica, as the range of three runs:

| Phase | Record per key | 1 KiB pages | 2 KiB pages | 4 KiB pages |
|---|---|---|---|---|
| Create, 1,000 per batch | 8.2-9.1 + 4.7-5.5 | 1.7-1.8 + 2.1-2.4 | 1.6-1.8 + 1.6-1.8 | 1.4-1.7 + 1.1-1.5 |
| Create, 5 per batch | 13-15 + 24-27 | 3.9-5.7 + 19-33 | 3.9-4.4 + 29-83 | 3.7-4.3 + 21-37 |
| Delete in order | 13-19 + 2.1-3.4 | 3.3-4.2 + 2.5-3.1 | 2.6-3.3 + 1.8-2.3 | 1.9-2.7 + 0.5-1.8 |
| Scattered update | 18-24 + 21-31 | 28-36 + 19-22 | 27-32 + 17-20 | 28-40 + 17-35 |
| Scattered delete | 24-42 + 7-13 | 57-70 + 30-35 | 67-79 + 45-53 | 53-70 + 59-70 |
| Cold scattered read (leader) | 15-16 | 18-24 | 15-24 | 17-19 |
| Cold scan (leader) | 0.36-0.66 | 0.36-0.52 | 0.33-0.44 | 0.22-0.28 |
| One 64 KiB block, half random | 6-7 + 370-1,050 | 10-14 + 320-460 | 11-14 + 380-490 | 11-16 + 310-630 |

Raft log bytes per file, which are the same in every run:

| Phase | Record per key | 1 KiB | 2 KiB | 4 KiB | 16 KiB (earlier run) |
|---|---|---|---|---|---|
| Create, 1,000 per batch | 161 | 163 | 161 | 161 | 168 |
| Create, 5 per batch | 182 | 394 | 466 | 743 | |
| Delete in order | 48 | 8 | 4 | 8 | 13 |
| Scattered update | 114 | 595 | 1,179 | 2,483 | 8,410 |
| Scattered delete | 160 | 1,751 | 3,186 | 5,274 | 12,436 |

## Decision

Pages of at most 2 KiB. Builds create and delete in id order, where pages cost a fifth of the
baseline on the leader and, for creates, a third on each replica. 4 KiB gains another 15% on creates
and doubles the log traffic of scattered updates. 1 KiB halves that traffic and costs about 20% more
on creates. Readers do not depend on the size, so it can change without a new format.

The price: a scattered update logs 10 times the baseline's bytes, and a scattered delete logs 20
times the bytes and takes about three times the CPU. If that matters, the next step is to replicate
record changes and let every replica patch its own pages. That moves page reads to the followers, and
was not built.

## Other choices

The tables above predate full pages and compression: see [the cost of a commit](commit-performance.md).

- **A page is stored under its upper bound.** One forward seek finds it, and an empty page is deleted
  without touching a neighbor. Pages named by a key prefix would allow Bloom filters, but a directory
  has no size limit, so they would need splitting anyway. Cached pages also answer misses, which is
  where most of the leader's gain on creates should come from; that share was not measured by itself.
- **Values over 1,280 bytes leave a stub in the page** and have their own key. An inode with inline
  data stays in its page, a block is never rewritten for a neighbor, and no seek lands on a blob.
- **Underfull pages are not merged.** At worst a page holds one record, which is the baseline.
- **Blob garbage collection is switched on only above 25% garbage.** RocksDB's collector copies the
  live blobs of the oldest quarter of the files in each compaction that touches their keys, however
  little garbage they hold. This follows from its option descriptions and was not measured. A test
  checks that space is reclaimed.
- **Wrong guess:** a linear search within a page was expected to be free. The first version decoded
  each record and called `memcmp`; creates took 1.8, 2.1, 3.5 and 11.1 µs on the leader with pages of
  1, 2, 4 and 16 KiB (one run, glibc's allocator). With a loop over headers and 8-byte words, and
  jemalloc, the time no longer grows up to 4 KiB.

## Small syncs

    storage_sync_bench /tmp/scratch

The edge's sync is part of every `close`. One 2,500-byte append and sync, in µs, in four runs on the
shared disk:

| Target | Median | p99 |
|---|---|---|
| Plain file, appended | 299, 375, 436, 422 | 3,719, 3,357, 3,905, 842 |
| Log, new segment padded with zeros in 256 KiB steps | 178, 185, 246, 155 | 6,925, 1,288, 4,547, 711 |
| Log, recycled segment | 178, 177, 275, 139 | 314, 496, 6,418, 399 |

Overwriting allocated blocks saves 37-67% of the median. Padding in steps gets that without writing
a whole segment for each idle replica, but one sync in a hundred still grows the file. Recycling
removes those, which shows in the p99 of three runs out of four. The virtual disk may acknowledge
flushes from a host cache; a real power loss was not tested.

Telling a torn write from damaged data needs a record of how far the log was synced. A field in the
segment header would add a second disk location to every sync. The log instead writes a 16-byte
marker behind the data after the sync returns, and the next sync carries it along.
