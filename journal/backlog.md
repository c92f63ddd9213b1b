# Folding large files, compressing for the edges, and bounding the backlog

## Problems

- A batch was limited to 32 MiB before folding, and only deleted objects counted as cancelled. `ar` and
  `ranlib` each write a temporary file and copy it over the truncated archive, so an archive crossed the
  link four times.
- Every edge received every byte.
- Only memory limited the backlog, and a recall waits for all of it.

All figures are from real mounts of a local cluster on 8 vCPUs, with one disk, an emulated link of 40 ms
and a clang `-O1` build. Each cell has the range of three alternating runs, unless it says otherwise.

## Cancellations by bytes

Each epoch lists the bytes of earlier epochs that it deletes, truncates or overwrites. That gives the
folded size of every possible batch, and the bytes that its end would send in vain. It replaces the
object counts and the lifetime limit of 1.5 s in [fold-time](fold-time.md), whose workloads were not
measured again. A batch is folded from its newest epoch backwards, in steps, so its memory follows the
result and not the input.

Spilling held epochs to disk was not built. It would need asynchronous reads for the edges and for the
discard report, and a read error would lose unsaved epochs. The compressed copy replaces the original
in memory instead, and epochs are held up to three quarters of the limit, not half.

## Compression for the edges

A large epoch becomes a zstd frame (level 1) in the same opaque field, so edges and their logs are
unchanged. A new field would be dropped silently by an edge of 0.1.0. Mounts compress only at format
version 2, when every server can recover such an epoch.

| At 1 Gbit/s | Before | With both, and zstd 3 on the link |
|---|---|---|
| `ar` and `ranlib` of 25 MB of C++ objects: uploaded, MB | 21.5 | 4.9 |
| Written by each edge, MB | 102 | 24 |
| The flush afterwards, s | 0.40–0.43 | 0.91–1.02 |
| 60 objects of 1.2 MB, each closed at once: uploaded, MB (the gain of zstd 3) | 15.9 | 14.9 |
| Written by each edge, MB | 75 | 49 |
| Median `close`, ms | 7.7–8.5 | 7.5–8.0 |
| Copy and flush of 400 MiB of random data, s | 4.0–4.6 | 4.4–4.9 |

The goal of a third is missed for files of about one epoch, because a save sends its last epoch as it
is. Sealing after 256 KiB of data should shorten that tail, and has not been tried.

An archive whose final size exceeds a batch (32 MiB, or a twentieth of the client's memory) still cancels little:
its content precedes the deletion of the temporary file, so both must be in one batch.

## The rate of the link

No rate is configured, and the bound must hold in a new session.

| Option | Outcome |
|---|---|
| Start with a large limit, and lower it | Not built. 64 MiB are accepted before the first commit returns. |
| Start with a small one, and raise it with commits only | Not built. The first large temporary file would be uploaded, and once its creation is sent, all of it is. |
| The session's average rate | Not built. On a busy link that is its share, so the limit would shrink until temporary files add to the load. |
| **Three padded messages, then the highest rate of commits** | 0.6 MB and three round trips, once, in a session whose backlog reaches 2 MiB. |

The host's speed varied by a factor of two during these runs, and the newer build has other changes too.

| | Before | With everything |
|---|---|---|
| `stat` behind 64 MiB of random data at 20 Mbit/s, s | 27.1–27.2 | 0.6–0.9 |
| Share uploaded of a temporary file of 40 or 56 MiB | 1.00, one run | 0.00 |
| `ar` and `ranlib`: uploaded, MB | 21.5 | 4.9; 15.0 in a run of 6.9 s, which exceeds `fold_time` |
| Median `close` of the objects, ms | 7.0–8.7 | 8.1–11.1 |
| Copy and flush of 400 MiB, s | 4.1–5.4 | 4.7–7.1 |
| Last of 200 waiters behind 100,000 creates, s | 3.7–6.3 | 6.4, 12.7; a third run had made only 56,000 creates after 60 s |
| Creates in 10 s, and their flush; one simultaneous run | 54,925; 0.88 s | 67,591; 1.17 s |

The slower waiters are unexplained. The last row shows no slower creation, and 16 against 17 µs of flush
per create, so 100,000 creates miss the goal of 1 s either way. That flush has not been profiled.

The probe was measured only on the emulated link. A token bucket above 192 KiB would make it
overestimate, and the estimate then takes minutes to fall. On a saturated link it would underestimate.
The shard could repair that by sharing the best estimate among a site's sessions.

## What failed

- **Releasing all epochs to the edges in one task**, when the writer outran the compression. The
  simulation's limit of 10 ms per task caught it in 5 of 1,000 seeds. A stream now sends one append per task.
- **A fixed timeout for a save.** A temporary file of 56 MiB was still uploaded while a save went to the
  datacenter after 150 ms. It no longer is, since the timeout counts only time without progress.

## One merge for the seal and the fold

`ContentChange` keeps the entries, the truncation, the punches and the written ranges for both
`OpenEpoch` and `ObjectLog`. The seal fills the ranges from the block cache, and the fold by copying each
epoch's writes over one block in order.

## Three edges per session: reverted

941b477 made each session use three of its site's edges. A site with five edges then survived the loss of one
disk instead of two, and the simulator's fault budget had to shrink to match. That trades a guarantee for
capacity, so it is reverted. `edge_replica_count` now lets a site choose, and its default is all edges.
The simulator draws only counts that tolerate as many lost disks as before.

## Compressing what a save sends

Files below one epoch reached the edges uncompressed, because each `close` sends its epoch at once. A save
now compresses up to 128 KiB itself, and waits up to 8 ms for a larger epoch. The first rows are from
`bench/office_cache.py`.

| | Before | With the office cache | And compressed saves | And deltas |
|---|---|---|---|---|
| 60 C++ objects: share received by the busiest edge | 100% | 105–108% | 31–34% | 41–43% |
| Their median `close`, ms | 1.8–3.1 | 1.8–4.0 | 2.3–5.8 | 2.5–2.9, in later runs |
| Linux's `fs`: share received | 101% | 112% | 41% | |

| Smallest epoch that a save compresses | None | 32 KiB | 2 KiB, chosen |
|---|---|---|---|
| `tar x` of every fifth file of Linux, 279 MB: MB received by an edge | 247–253 | 158–159 | 99–100 |
| Its time, s | 17.3–22.9 | 17.8–19.2 | 17.2–21.8 |

The goal of a third is missed with three edges. An edge receives the log, a third of the office cache's
blocks and a third of the delta bases, which is 5/3 of the compressed size. One copy that serves as both
block and base would bring the objects to a third. These edges are on loopback, so the saved bytes shorten
no `close` as they would on a LAN.
