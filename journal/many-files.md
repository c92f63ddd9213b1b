# Renaming and deleting more files than the cache holds

## Problem

With [2 million files](write-throughput.md), renames and deletions were about six and ten times slower
than in a cached directory, and their CPU time per file grew with the file count.

The reproduction runs the phases of `bench/suite.py many-files` with 300,000 files,
`memory_limit=384MiB` (about 110,000 cached objects) and `close=async`. The local cluster, at 40 ms, and
the 16 processes share 8 cores of a 32-core machine that had a load average of 11 to 21.

## Cause

The processes take the directories in the order of their creation, but the prefetch walked the siblings
of the current directory in `readdir` order. Each of the 16 processes moves the cursor, so successive
rounds started at unrelated siblings. In a trace, most rounds found less than half of the window ready,
and asked for 10,000 to 30,000 objects, which evicted those of earlier rounds.

- With 200,000 files at 192 MiB, the renames prefetched 3.9 objects per object used, and waited 21 of 26 s.
  Eviction was the most expensive user-space function.
- Files of 16 directories have interleaved ids, so fetching unrelated directories fragments the leases.
- A missing directory counted as 16 objects, although it has 1,000.

## Options

| Option | Outcome |
|---|---|
| Detect the order from each directory's first miss, per stream | Failed; not kept. Earlier rounds have already fetched the entries, so first misses come late and out of order. In the traced part of a run, the stream for changes never detected the order. Renames prefetched 1.7 and 2.7 objects per use in two runs. |
| Detect it from the first lookup or listing in each directory, for both streams | Chosen: `SiblingOrder`. Comparing each directory with the 16th before it tolerates the reordering among processes. |

Once the order is detected, a round walks the siblings by ascending id, one subtree at a time, and
estimates a missing one by the size of the latest. Rounds start after a quarter of the window instead of
a sixteenth. The window for reads is halved, so that the exclusive prefetch arrives first. These parts
were not measured separately.

## Results

Three alternating runs. Times include the flush. The first run before the change overlapped a test
during its create phase.

| | Before | After |
|---|---|---|
| Rename, s | 34.6, 29.9, 32.0 | 21.9, 22.6, 20.9 |
| Waiting, s | 13.3, 10.2, 14.5 | 1.1, 1.3, 2.6 |
| Prefetched objects, thousands | 524, 511, 529 | 304, 313, 338 |
| The mount's CPU time, s | 114, 95, 104 | 90, 89, 78 |
| Exclusive lease ranges afterwards | 33,965, 33,618, 44,833 | 194, 2,014, 441 |
| Delete, s | 15.5, 12.4, 15.4 | 14.2, 14.2, 12.7 |
| Waiting, s | 6.3, 5.7, 6.6 | 2.1, 1.2, 1.6 |

Deletions wait less, but their time is within the noise. Two million files were not run again; at these
rates, renaming and deleting them alone would take about 4 minutes, so the goal is still not met.

## What remains

- The rest is mostly CPU time. In the profiles, which predate the chosen option, over half of the
  mount's time was in the kernel's wakeups, in `sched_yield` of the reply threads, and in the workers'
  polling. A rename takes three lookups besides its own request.
- A round walks its whole window while it holds the client.
- A stream's window limit is updated only when that stream misses, so one that never misses does not
  shrink while its objects are evicted unused.
- `client.prefetch_refused` counted over 100,000 roots in a run with no other client. The cause was not traced.
- Only the order of inode ids is detected, and only if 32 of the last 64 entered directories are siblings.

## State

The change is commit f4e61a0. The next commit reverts it, because it was finished after the last promise
check had started and has not run under the sanitizers or on the Linux tree. Apply it again with those.
