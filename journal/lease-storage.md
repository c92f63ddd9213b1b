# Lease storage

## Problem

Release 0.1.0 stored one record for each key at which a session's mode changes, ordered by session. A
conflict check needs the holders of a key, so a new leader had to load all of them first. With 14
readers of a tree of 200,000 files whose ids interleaved with another tree's, the load outlasted the
election timeout. Each leader was deposed before it served, and the shard never recovered.

With 3 million ranges, `bench/lease_failover.py` measured a failover of 12 s and a leader of 1 GiB. The
target is 20 million ranges and 2 s.

## Options

Only the last was built. The costs of the others are estimates for 600 sessions of 33,000 ranges each.

| Option | Why not |
|---|---|
| Load in the background | Nothing can be granted until the load ends, and memory stays unbounded. |
| Keep the records, and load a key range on demand | It needs no migration, but a miss costs one seek per session, about 20 ms when cold. |
| One record per session and fixed segment of ids | If all sessions read the same tree, one grant across it loads all 20 million ranges. One directory can also have any number of ranges. |
| **One record per segment of at most 64 runs, with the holders of each run as bit sets** | |

The readers of one tree mostly hold the same ranges, so their 20 million ranges are 66,000 runs. A
segment is stored under its end key, because the store seeks only forward. Segments split and merge by
their number of runs, which bounds them for long ranges and dense ones alike.

**A wrong guess.** The first design had no index by session, and would have swept the whole table at
the end of a session. But every mount that becomes idle also downgrades the whole shard, and cannot
acquire anything there meanwhile. So each session has *extents*, rounded to 4,096 ids, outside of which
it holds nothing. They only grow, and few grants write one.

## Bounded work

| Work | How |
|---|---|
| End of a session | One record marks it. Each segment drops its leases when it is next used, so they conflict with nothing from then on. Steps of 256 segments erase them, and the shrinking extents are the progress. |
| A long release | Steps of 256 segments. Its limits and progress are stored. The recall stays outstanding, also under a new leader, so no later step takes away a newer grant. |
| Revocation | It covers only what a request recalled. A voluntary recall, which may cover the shard, is dropped instead, and each waiter recalls its own keys. |
| Orphans and hot directories | The lowest 16,384 ids are cached. The orphans to check are a set of ranges, scanned in steps. |
| Lock delegations and creators | Read for each request, and kept only while a claim waits. Those of ended sessions are erased in steps. |
| Garbage runs, outcomes and edge discards | They were already read on demand. |
| Sessions and space grants | Still loaded: one record for each live session. |

## Bounded grants

A grant's 65,536 records did not bound its work, as a review found. The figures are single runs with
`-O1` on a busy machine.

| Case | Before | Change | After |
|---|---|---|---|
| A listing, while another session shares 1 million single names | One task of 2.2 s, which wrote 47 MB | A required range ends after 4,096 segments, and optional ranges beyond that many are skipped. | 0.11 s and 4.6 MB for the first part, with 9,000 entries |
| The same, with exclusive names | 1.6 s, and a recall of 28 MB; a message may have 64 MiB | One range from a holder's first conflict to its last | 0.04 s and 35 bytes |
| A mount lists 8,000 files with 127 KiB of extended attributes each, which their creator holds | The leader grew from 152 to 1,199 MiB, because the prefetch kept every object that it could not grant. | A grant stops after reading 16 MiB, and so does a pass over the waiters. | 152 MiB |

Every speculative prefetch also read the whole table, because its search for conflicts included the keys
between its ranges. It now reads only the segments of those ranges.

A shortened range keeps at least 64 entries, because a listing that receives none repeats its request.
The ranges on absent names between 64 entries cost about 2 µs and 47 bytes each. Beyond 8,192 segments,
they count as conflicts: the shard recalls them, their release proceeds in steps, and the segments merge.

| Option that was not built | Why not |
|---|---|
| A cap on each session's names | Mounts already return the names of a hot directory after every 512, and 600 of them still hold 300,000. |
| Prefixes without entries | A 0.1.0 mount would repeat its request forever, and each recall would restart the listing. |

With prefixes of two entries, 6 of 300 simulated runs had a stuck operation. It listed a directory and then
looked up a name beyond the prefix, and its request merged that name into the listing's range. A request now
also names it separately, and all 300 pass.

**What failed.** Raising the leases in steps, and planning the grant again for each, limited a batch to
4.5 MB even without entries. But each step checked the whole range again, so the first case took 11 s.

## Other long tasks

| Work | Bound |
|---|---|
| Revocation | Steps of 8,192 segments. The shard repeats the recall after each, so the coordinator still orders every step against a recovery. |
| `status PATH` | The first 8,192 segments |
| A restricted credential's path check | 32 MiB of ancestors, 8,192 segments and 262,144 entries; then `EACCES`. A name in the request itself needs no search. |
| The ancestors of a moved directory | Replies of 4,096 links, plus one for each requested directory |
| Sending a Raft snapshot | No change. One chunk of 1 to 4 MiB is in flight for each follower, and the scan runs in the background. |
| Installing one | No change. One range deletion, the chunks and the flush run in the background, one at a time. |
| Erasing a replica | No change. It is one rename, and the collector thread deletes the files. |

**Lock waiters.** Each reply woke all claimants of the file, and after each recall every waiter claimed the
range again. Waking only the decided claims would have left the second cost, which is quadratic. So a
mount has one blocking claim for each range, and the other calls wait behind it. 4,500 threads on two
mounts passed one `flock` around in 20 s instead of 46 s (one run each, `-O1`, a busy machine, no added delay).

**A wrong guess.** Hard links from many directories looked superlinear. But creating 30,000 takes the same
time for each sixth, and so does opening them. The time goes to a reader on another mount, which needs
two round trips for each directory while the creator declines prefetches of its subtrees, for 30 s. The
creator gives them up earlier only after recalls of two files, and here all names are one file. With
a round trip of 40 ms, looking up one name in each of 3,000 new directories took 39 s with hard links, 37 s
with empty directories, and 1.5 s with separate files. 30,000 links took 20 and 37 s.

One case is unexplained. In two runs whose reader already cached about 300,000 objects, it stayed at 80 ms
for each directory after those 30 s. No session expired, and no leader changed.

## Migration

Until every server reads format version 2, a shard keeps the old records, and loads them as before. They
form the last segment. Each step then moves its first runs into real segments, and stores the boundary.

A cluster of 0.1.0 with 3 million ranges served 3.1 s after `cluster up` with the new program, finished
the migration within another 6 s, and then failed over in 0.5 s.

## Cost of the frequent operations

A throwaway driver ran both tables on the paged store over an in-memory map. g++ 12 `-O2`, thread CPU
time in µs, three alternating runs on a machine that other builds kept busy. A single update includes its
own write batch.

| Sessions, and ranges of each | Table | Large grant, per range | Mode of a key, in order | Conflict, in order | Conflict, at random | Single update |
|---|---|---|---|---|---|---|
| 1 and 30,000 | 0.1.0 | 0.94–1.44 | 0.06–0.07 | 0.07–0.09 | 0.31–0.47 | 6.8–7.7 |
| | 128 runs | 0.82–1.17 | 0.03–0.05 | 0.04–0.07 | 0.46–0.61 | 11.3–13.6 |
| | **64 runs** | 0.86–1.02 | 0.03–0.07 | 0.05–0.08 | 0.32–0.80 | 7.5–8.8 |
| | 32 runs | 0.72–1.16 | 0.04–0.06 | 0.06–0.07 | 0.61–0.96 | 7.4–7.5 |
| 600 and 2,000 | 0.1.0 | 1.08–1.15 | 0.05–0.06 | 0.05–0.07 | 0.13–0.18 | 14.5–15.0 |
| | 128 runs | 0.30–0.41 | 0.02–0.03 | 0.03–0.04 | 0.15–0.17 | 16.6–20.7 |
| | **64 runs** | 0.44–0.62 | 0.02–0.05 | 0.03–0.05 | 0.18–0.24 | 17.1–18.0 |
| | 32 runs | 0.96–1.17 | 0.02–0.04 | 0.03–0.05 | 0.16–0.24 | 15.3–16.3 |

Large grants and validation became faster. A single update costs 1 to 3 µs more. It writes 180 instead of
400 bytes with one session, but 2,560 instead of 475 in a segment that 600 sessions share, because the
segment lists their ids.

## Failover

`docs/performance.md` has the figures. With the new table, lease requests of 600 sessions still took 1.6
to 3.1 s to resume, and 3 to 9 s in a control run with only 6,000 ranges. A profile showed 74% of the CPU time
in TLS handshakes: each session opened four connections to each server that it tried. After a failure a
link now opens its three bulk connections only for a bulk request, which pays their handshake once.
