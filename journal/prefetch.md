# Prefetch

## Problem

A miss costs 40 ms, or 80 ms with a recall, and a cold client meets 84,000 objects in Linux alone. The
first prefetch rode on the request that missed, doubled with each miss, and recalled after four. It had
three defects:

- Its recalls took the trees of running builds in sibling directories. That stalled them, and probably
  caused finding 5 of [promise-check.md](promise-check.md).
- It fetched in `readdir` order only, so a directory larger than the cache was fetched again and again.
- A cold build waited 15 s longer than a warm one.

`docs/internals/prefetch.md` describes the result. Unless stated, figures are from a local cluster at 40 ms
and 1 Gbit/s on one 8-core virtual machine, with `close=async` and `disk_cache=8GiB`. Its wall times
vary by 20% between runs; the waiting times and byte counts vary much less. *Waiting* is
`prefetch.wait_duration_ms`.

## Who may refuse a speculative recall

| Option | Outcome |
|---|---|
| No speculative recalls | Not built. A tree that its writer still holds would cost two round trips per object. |
| The shard refuses for recently changed ranges | Not built. It sees changes up to 5 s late, only on its own objects, and knows no subtrees. |
| The holder refuses everything while it changes anything | Not built. A writer that builds in `out/` would make a cold read of `src/` take hours. |
| The holder refuses recently changed objects | Not built. Most of a running build's tree is old, and is changed next. |
| The holder judges whole subtrees | Chosen. The recall names the directories that the requester is traversing; a subtree beneath them is kept if anything in it is recent. |

Each change or read stamps its object and the ancestors. The climb stops at an ancestor that was
stamped within 100 ms, so it usually takes one step.

A build that pauses cannot be told from a writer that has finished, except by waiting. With a fixed
30 s, a `find` right after `tar` would crawl for 30 s. So the period drops to 1 s once the requester has
*required* two objects inside the recent subtrees: it is evidently reading them. The remaining hole is a
holder with two recent trees under one parent, of which another client reads one while the build in the
other pauses for over 1 s.

Wrong guesses, each found in a trace:

| Guess | What happened | Fix |
|---|---|---|
| A refused subtree need not be requested for 5 s | Each sibling was entered by three misses after the holder had handed it over: 39 round trips for 17,000 paths. | Three immediate retries, then a doubling delay. |
| A subtree's top is always cached | The holder had lost the directories to an exclusive recall, and kept their files for 30 s: 843 requests instead of under 60. | Losing the directory counts as a handover. |
| The required recall arrives first | The prefetch was planned on arrival, and the required recall in the next pass. | Speculative requests wait for the pass. |
| Any recalled child is evidence | `ls -l` of the parent would have released paused builds. | A subdirectory itself does not count for its parent. |

`epochfs bench shared-parent --clients 100` gives a slowdown of 1.0.

## A window instead of a prefetch per miss

The prefetch is now its own request, so the operation does not wait for it, and it continues as the
program uses objects.

| Step | Waiting of `find -ls`, started as `tar` ends (one run each; shared 32-core machine) |
|---|---|
| The shard adds all roots, then descends | 1.88 s: far roots used up each reply, and near subtrees stayed shallow |
| It descends after each group of siblings | 1.29 s, of which 0.8 s in the directory that `tar` wrote last |

A round that found its window nearly full at first sent nothing, even after a miss. Directories that
were visited in creation order then missed once per file, and each miss walked 140,000 cached objects.
A round after a miss now always sends, and may walk only as far as misses, uses and replies have paid for.

### Directories larger than the cache

Five ascending lookups in a row select the order of inode ids or of names. The window halves while more
objects are evicted unused than are used, which bounds the waste of random visits. With
`memory_limit=64MiB` and four directories of 15,000 files:

| | Before | After |
|---|---|---|
| `find -ls` | 310 paths in 20 s | all in 7.9 s; 1.25 objects fetched per object used |
| `stat *` in one directory | not finished in 20 s | 1.5 s; 1.18 |

If the entries alone exceed the cache, it keeps those around the listing, and lookups ask for single
names. Trimming them at half of the cache was a mistake: creates then took a round trip each in
directories that fit. **Still slow:** beyond that size, about 45,000 entries at 64 MiB and 2.3 million by
default (computed), a create or a lookup outside the listing takes a round trip. Keeping only the
positions of evicted entries would answer absent names locally; it was not built.

## Volume of the data read-ahead

A cold `tinyconfig` build reads 27 MB of the 1.3 GB, not counting inline files. The first version fetched
up to 16 MiB around each miss, and still spent most of its extra time in `make tinyconfig` (21 s against
8 s warm), which reads one `Kconfig` per directory, serially. Fetching by name fixes that. The variants are in commit 842569b,
"Make the volume of the data read-ahead configurable, for a comparison". Two alternating runs each:

| Neighbors per miss | By name | Waiting, s | Prefetched, MB | On the link, MB |
|---|---|---|---|---|
| none | yes | 45.4, 42.5 | 32 | 21 |
| 1 MiB | yes | 4.1, 4.0 | 118 | 38 |
| **4 MiB** | **yes** | **2.9, 2.7** | **176** | **52** |
| 16 MiB | yes | 2.3, 2.5 | 291 | 79 |
| 4 MiB | no | 9.3, 9.3 | 736 | 180 |
| The first version (one run) | no | | | 210 |
| `epochfs warmup` first (one run) | | 5.9 for the command | 1,299 | 238 |

Waiting counts the time in which any of 16 jobs is blocked, so it overstates the loss in the parallel
phase. From 4 to 16 MiB, 0.4 s costs 27 MB, which occupy an office's shared link for 0.2 s per client.

A local cluster divides the disk cache among its mounts. With a few hundred MB, the first version
evicted what it had prefetched, and downloaded 880 MB for one build; that is not the baseline above.

## Results

On an idle 32-core machine with default settings, `bench/suite.py` at 9c03010, one run unless stated:

| Row | Time, s | Waiting, s | Goal |
|---|---|---|---|
| Cold build (warm 31.9, ext4 22.7) | 38.4 | 3.5 | 1.5 times ext4; this is 1.69 |
| Cold build, aged tree | 37.3 | 3.5 | |
| `find -ls` | 3.65 | 0.87, or 22 round trips | 25 round trips |
| Read 78,598 files | 27.9, or 113 per round trip | 5.0 | 100 per round trip |
| `chmod -R`, `rm -rf` | 9.8, 12.6 | 1.3, 1.4 | |
| `include/uapi`, three runs: `chmod -R` | 0.85–0.88 | 0.73 | 0.95 s |
| The same: `rm -rf` | 1.11–1.15 | 0.88 | 1.1 s |

The cold build costs 6.5 s more than the warm one. The 3 s that are not waiting were not profiled; the
kernel's cold caches, 3 s more of the mount's CPU time and 5 s more of the servers' are candidates.
`rm -rf` of a tree that another client has just changed misses twice per file, to look it up and to
change it, until the holder has been idle for 1 s.

On the 8-core machine, one run each:

| Row | Time, s | Waiting, s |
|---|---|---|
| Read 4 GiB (one server) | 34.8, or 99% of the link | |
| Aged by 8 clients and 16,000 rewritten files: `find -ls` | 4.2 (fresh: 2.9–4.5) | 0.53 (0.66–1.05) |
| Aged: read all; `chmod -R`; `rm -rf` | 41.5 (fresh: 28.1); 9.8; 9.6 | 3.0 (1.6); 1.3; 1.4 |
| Ten trees, nine of them with empty files: `find -ls` | 53.9 (one tree: 3.2) | 8.8 (0.83) |
| Ten trees: `rm -rf` | 77.2 | 9.5 |

For ten trees the waiting grows in proportion, and the peak resident size grows by 403 MiB instead of
92. The time of `find` grows 17 times. The trees exceed both the metadata cache and the kernel's share of
names, and a quarter more objects are fetched than used. A profile of the same situation at
`memory_limit=128MiB` had 15% of the mount's time on the thread that plans, installs and evicts, and 14%
on the one that invalidates the kernel's names. Reading all files and building were not run on ten trees.

`warmup` lists the tree for about 3 s and then loads it in 3 s. Overlapping the two was not built: the
total would then be unknown, and a tree that does not fit would be found only after it had evicted the cache.

## Point lookups

An entry took 56 bytes, so a B-tree node held four. Commit 2ef7ac0 replaces the tree by a trie over the
name's hash, which keeps the `readdir` order, and caches objects by id and the last four lease runs. One
client of `epochfs bench fleet`, alternately: 525, 456 and 582 thousand mutations/s before, and 571, 586
and 607 after. The three parts were not measured separately. An open-addressing table ordered by hash was
rejected on paper: a directory of which only a prefix is cached would fill one end of it.
