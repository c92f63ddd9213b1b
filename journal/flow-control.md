# Flow control

## Problem

A shard committed batches in order of arrival, and each client kept up to 32 MiB in flight. In a
replay storm of 100 clients the p99 of live commits was 6.3 s. A live request waits in three queues:

1. The site's link, behind other clients' batches.
2. The shard's thread, behind the validation and application of batches.
3. The Raft pipeline, because every reply waits for the writes before it.

## Choice

| Queue | Bound |
|---|---|
| Link | Credits. Each shard has a window for each site, which follows the delay of small messages. |
| Memory | Credited and queued batches take at most half the size of the shard's cache. |
| Thread | A batch of more than 32 KiB is one task, a *turn*. Epochs and batches prefer 4,096 mutations. |
| Pipeline | Beyond 512 KiB of uncommitted turns, the next starts only while the oldest is younger than 20 ms. |

Turns use fair queuing by bytes, and credits go round robin. Sessions with a recall that another
session waits for go first in both.

- **The class does not depend on whether the client waits.** In a storm every client waits for its
  flush, and idle downgrades make all of them look recalled. Only size and foreign waiters count.
- **A standing credit avoids the extra round trip** for small batches and in small clusters.
- **No link rate is configured.** Dividing a configured rate among 20 shards would cap a single
  writer at a twentieth of the link. One arbiter per site would need leases on its credits. Neither
  was built.
- **Credits are advice.** Nothing is replicated, and a batch without one is accepted up to the
  limit of 256 MiB per session.

## Results

Five servers with 4 cores on separate virtual machines. One machine with 8 cores runs 100 clients
of 50,000 mutations each and the live clients, behind a packet-level link of 45 ms and 1 Gbit/s, with
no edges. One server is restarted. A run has a few hundred live samples, so its p99 is noisy.

| Variant | Storm, s | Live median, ms | Live p99, ms | Lease p99, ms | Peak RSS of one server, MB |
|---|---|---|---|---|---|
| Everything, three runs | 4.9, 4.6, 5.0 | 77, 80, 83 | 169, 578, 142 | 474, 678, 389 | 537, 531, 548 |
| No credits | 4.5 | 103 | 545 | 2,554 | 581 |
| No limit on the pipeline | 4.2 | 85 | 382 | 514 | 548 |
| Epochs of 4 MiB | 6.0 | 59 | 191 | 534 | 620 |
| None of the three | 4.8 | 180 | 1,047 | 3,238 | 783 |

Credits give most of the gain. The single runs for the pipeline limit and for small epochs lie within
the spread of the first row: here the link is the bottleneck, and their own gain is not established.
While the link is saturated the median is about 60 ms above the idle one. The slow samples are
probably TCP retransmissions, which was not confirmed.

On one busy host with 32 cores and the emulated link, 40 clients of 100,000 mutations, alternating:

| Code | Storm, s | Live p99, ms |
|---|---|---|
| Before (6a909c1) | 3.2, 7.6, 2.8 | 2,137, 1,685, 2,137 |
| After (d14e6e3) | 2.8, 2.5, 2.7 | 237, 295, 202 |

The scenario was rewritten between the two, and the newer one counts a stall once per 100 ms.

## What failed

- **The delay of a batch as the congestion signal** (afcac8c). The emulated link has no slow start.
  On real TCP a batch on an idle connection takes five round trips, so the window stayed at one batch
  and the storm above took 13 s. The client now returns a small receipt for each credit, and only its
  delay counts (fa76d12): 4.1 s.
- **Withholding credits from a session whose credit expired.** It was meant for crashed clients. If a
  reconnection lost the reply, the repeated request waited for ever. One of 600 clients hung in a run
  with 20 servers; the simulation had hardly ever needed a credit. Now only the requests of closed
  connections are dropped (bca5f88), and the limits scale with the cache, which the simulation shrinks.
- **A link window below the standing credit.** A lone writer's credited batches waited behind the
  queue that its own standing credit had filled.
- **Sending the standing credit in commit replies.** Sessions that had started early kept a large one.
  It now comes with each renewal.
- **A window that changes in proportion to the delay** ("Change a link window in proportion to the
  delay", 458aacf, reverted). Spikes of 1 s looked like an overshoot of the doubling. They stayed, and
  the storm took 5.4 to 8.0 s instead of 4.1 to 5.6 s. The series per second showed the cause: 3 s
  after its restart the server took its leadership back, and that shard's clients reconnected and resent
  over the full link. Such a transfer now waits for the end of heavy writes, at most 30 s. The p99 was
  590 to 990 ms in nine runs before that.

## Open

- The parts that other shards send are validated and applied as they arrive, outside any turn. While
  24 cold clients deleted 1.8 million files across shards, renewals were up to 257 ms late.
- Downloads have no credits.
