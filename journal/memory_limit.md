# Bounding the resident size of a mount

**Problem.** `memory_limit` bounded only the client's own estimate of its caches and backlog. On a
real mount the peak resident size (`VmHWM`) was up to 3.2 times the limit.

All runs used a local cluster at 10 ms with `close=async` and four writer threads, on a 32-core
machine shared with other builds. Peaks are the writer's, in MiB, from one run each.

| Workload | Limit | Before | Only one arena, no decay | First complete version |
|---|---|---|---|---|
| 300 MiB of data at 200 Mbit/s | 64 | 204 | 86 | 53 |
| 500 MiB of data at 200 Mbit/s | 256 | 390 | 153 | 142 |
| 100,000 small files | 64 | 154 | 102 (150,000 files) | 47 |
| 400,000 small files | 256 | 326 | 223 | 161 |
| 100,000 directories | 64 | 129 | 94 (150,000 directories) | 40 |

Heap profiles showed the causes. Only the first was measured by itself.

| Cause | Change |
|---|---|
| jemalloc had 128 arenas. Buffers are allocated on one thread after another, and each arena kept its free pages for 10 s. | A mount has one arena and small thread caches. The options must be set before the first allocation, hence `.preinit_array`. Servers keep the default. |
| An idle daemon takes 28 MiB, 21 of them library code, and each thread 1–2 MiB more. The old shares ignored both. | They are subtracted first, and small limits get fewer threads. The minimum limit is 64 MiB; 32 MiB could never hold. |
| Batches of 8–32 MiB, edge appends of 2 MiB and 1 MiB writes each exist in several copies. | Their sizes scale with the limit, and are about the same as before at the default. |
| The kernel never forgets a directory by itself, and dropping its name breaks `getcwd`. | `FUSE_NOTIFY_PRUNE` drops only unused ones. Before Linux 6.18 their records still grow. |

**A wrong guess.** Each workload alone left a wide margin. Large writes to three edges after the
metadata cache had filled reached 63.9 of 64 MiB and 241 of 256 MiB. Smaller writes and epochs gave
59–62 and 227. Lowering the client's share from 65% to 60%, with 4 MiB more fixed reserve, gave 52–59
and 208–210. Scaling the edge appends gave 50–53 at 64 MiB, over four runs. The test uses this
combination.

A governor that polls the resident size and purges the allocator was not built: it needs a timer, and
it reacts after the peak.

## After packing and the disk cache

The writer peaked at 66 MiB with 100,000 directories, and at 69 with small and then large files. The
first suspect, `ActivityTracker`, held only 1 MiB. Heap profiles showed the causes. Each row adds one change,
and has one run at a limit of 64 MiB.

| Cause | Change | Directories | Files |
|---|---|---|---|
| Each thread of the background pool kept a zstd context: 9.5 MiB in all. | Only inputs below 32 KiB use a thread's context. | 57 | 62 |
| With uncommitted changes, each pass of the eviction clock "evicted" every pinned directory again. That freed nothing, split the lease, and listed 12 MiB of ranges. Free pages awaiting their purge took 6 MiB. | Only entries are evicted from such directories. Below 128 MiB, pages are purged at once. | 47 | 56 |

Two more amounts ignored the limit, although these workloads do not fill them: the prefetch's histories,
up to 11 MiB, and the disk cache's write queue, 8 MiB on a stalled disk. Both now scale with it.

`VmHWM` is approximate on 32 CPUs, and fell by up to 4 MiB within a run. The figures above are the highest
of samples every 3 s.

## Prefetch into a small cache

`find` over 100,000 files in 1,000 directories, cold, at 64 MiB, took 47 s. Each prefetch started at
the first entry of the parent, so it fetched again the directories that `find` had passed and the cache
had evicted. Starting after the current child brought it to 15 s.

A single directory with more objects than the cache holds stayed slow when visited out of `readdir`
order. `find` sorts large directories by inode number. With 15,000 files in each of four directories
and room for 8,000 objects, it had received 718 MiB after two minutes and had not finished.
[prefetch.md](prefetch.md) has the fix.

## Not measured

The cost of one arena in throughput at the default limit, and writers in their hundreds: each blocked
one holds a request outside the budget.
