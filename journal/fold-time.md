# How long epochs are held, and how batches are cut

## Problem

An epoch that waits can fold with later ones, so that a temporary file never crosses the WAN. But a
recall must first send everything that waits.

## Measurement

One mount writes incompressible files of log-normal size, 20 KB on average, for about 20 s. 45% are
deleted within 1 s and 15% within 10 s. Then a second mount stats the last file. The link is emulated,
with 40 ms and 1 Gbit/s, and has no slow start. The cluster has one server, on a loaded host. Each cell has
the range of three runs, in which 43–48% of the bytes survive. The workload is synthetic.

| `fold_time` | 1 MB/s: share sent | Recall, ms | 6 MB/s: share sent | Recall, ms |
|---|---|---|---|---|
| 0 | 101–102% | 167–175 | 101% | 171–254 |
| 1 s | 75–80% | 172–234 | 76–78% | 219–286 |
| **5 s** | 56–62% | 187–278 | 56–63% | 264–409 |
| 15 s | 47–52% | 204–247 | 55–61% | 667–831 |

5 s stays the default. It removes three quarters of the bytes that can be removed, for about 0.2 s per
recall. At 15 s the faster writer reaches the limit of 64 MiB, so only its recalls grow.

## Batch length

Short batches keep a shard responsive and a link busy, but cut the lives of temporary files. With
overlapping lives no cut is clean. A batch now extends over all due epochs if that cancels a quarter of
its creations and leaves at most 32,768 changes.

| Case | Fixed length | Extended |
|---|---|---|
| 6 MB/s above, 5 s: share sent | 64–78% | 56–63% |
| 6 MB/s above, 15 s | 83–86% | 55–61% |
| One library client at full speed for 4 s: WAN bytes | 81 MB | 13 MB |
| Its committed mutations/s | 502,000 | 602,000 |

The last two rows are single runs with a first rule, which required the batch to halve. That rule
missed the first two rows, because each save also repeats its directory's record.
