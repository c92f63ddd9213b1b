# Scale: 1,000 clients, 20 servers, 40 million files

The problem: the scenarios ran only on one machine, without mounts, and nobody knew what would break at
the full size. docs/performance.md has the final figures and the hardware. "Medium" below is 5 of those
servers, 3 load machines and 3 edge machines.

## The load generator

Every load machine runs the same scenario code, and starts only the clients whose index falls on it.
The machines share one primitive, an all-gather of 64-bit words through machine 0. A barrier gathers
nothing; counters, histograms and slots with one writer merge by addition. So one code path serves one
machine and nine.

| Considered, not built | Why not |
|---|---|
| Barriers and results as files in the file system under test | They cost recalls in the measured period, and stop while the servers restart. |
| Agents that receive their work from a controller | A second copy of each scenario's logic, and a remote execution service. |

Mistakes in the measurement itself:

- **A closed loop hides stalls.** A live client that waits 6 s gives one sample among hundreds. Each stall
  now also counts for the operations that were due during it, one per 100 ms.
- **The storm had partly happened before it began.** 150 clients filling their backlogs at once lost
  their edges, and a client without edges flushes: 450,000 of 7.5 million were committed early. They
  now fill in turn, and the report has `committed_before_storm`, which was 0 in the final runs.
- **The first 20-server figure measured the clients.** With a save after every 16 outputs, 20 servers
  gave 2.86 million/s and 5 gave 1.21: a ratio of 2.4. The backlog on 20 was just the rate times the fold
  time, and the servers were half idle; the clients were waiting for their saves. With 128 outputs per
  save, 20 servers gave 4.44 and 4.46, and 5 gave 1.28. Both include the 5 s before the first batch and
  the drain of the slowest shard; in between, the servers' counters show 6.2 and 1.56.
- Clients that write flat out get 32 GiB divided by their number as their memory limit, or their
  backlogs would not fit on the load machines.

## What broke

| Symptom | Cause, and how it showed | Change | Gain |
|---|---|---|---|
| `shared-parent`, medium: builds took 49 s instead of 7, also under separate parents | 37,032 `space.grant_recalled` on one server. 600 initial windows of 16,384 inodes exceed a file system of 14.6 million, so each late client recalled everyone's grants. | Equal shares (198bd1d). The client halves its window when it gets less (a35b99d). | 6.9 s, with an equivalent share rule and the halving together; not measured apart |
| Reading back 200,000 files per client did not finish | 66% of the clients' time in `find_inode`, no traffic: each prefetch round walked all that was cached. | e316f56 | 40 million files in 50 s |
| One of 600 deleting clients never finished its flush | Its recalls repeated for minutes while the servers were idle. Its leader had counted expired credits and a lost connection, and killing that leader released it. | bca5f88; see `flow-control.md` | Did not recur |
| `hot-recall`, medium: 2.0–2.6 s; unrelated commits stalled for up to 2.6 s | A profile of all machines on one time axis: after the commit, the shard spent 1 s listing the directory for each waiter, because a first lookup desires the whole object. | No desired entries above 4,096 (95aad60) | Unrelated p99 from 859–2,313 to 110–220 ms. Waiters: 1.4–2.7 s, hidden by the next row. |
| The recalled 1.6 MB took 0.8–1.4 s to arrive | `ss` every 40 ms: the receive window stayed at 60–120 KB for 16 round trips. | A window of 2 MiB from the start (9a0cb55) | Waiters from 1.41–2.22 to 1.09–1.33 s, three runs each |
| Storm, medium: live p99 of 0.7–0.8 s at 2 s | Leadership went back to the restarted server, and its clients reconnected under load. | d14e6e3 | The spike is gone from the chart. |
| Reading back 2 million files took over 9 minutes | The reader went in creation order, the prefetch in `readdir` order, and the tree exceeded the cache. | The reader follows `readdir` (9278485). | 130 s. Other orders are still slow. |

Wrong guesses:

- I blamed the slow epoch on the shaper of the site's link. A limit per machine instead gave the same times.
  The window's stall probably needs the 60,000-byte segments of these tunnels; it was not tested at 1,500.
- I blamed the storm's p99 on queues in the WAN. The TCP round trips rose by only 12 ms, with almost no
  retransmissions. The peaks coincide with compactions that write up to 490 MB/s on a server at 3.5 of 4
  cores.
- I took the hang for a lost wakeup in libstdc++'s semaphore. The futex word was 0.

## Full-size runs

| | bf55aab | Final |
|---|---|---|
| Storm, one server; all | 16.3 s; 16.1 s | 9.0 s; 8.5 s |
| Its live p99 | 382 ms; 332 ms | 430 ms; 968 ms |
| Load 40 million files | 53 s | 47 s |
| `fleet` saturated, 16 outputs per save | 3.06 million/s | 2.86 million/s |

The two columns are from different machines, one run each. The final figures are from 0af0254 (5 against
20 servers), 30c02bc (the tree, `shared-parent`, `mass-deletion`, and the first of two runs) and 9278485
(the rest). With all servers restarted, the final replay began 0.16 s after the last leader's election.

## Open

- The storm has 21 s to spare and misses the live p99. Admitting replay more slowly should trade one
  for the other; it was not tried.
- A leader change at saturation stalled commits for 4–5 s, twice in one run: once by the kill, and once by
  an election that no fault caused. Both moved the shard whose preferred server had 164% of 400% CPU time
  stolen. The samples do not name the shard, so this is an inference.
- In `mass-deletion`, loading the files took 49 s, of which 37 s were one shard's servers working at a
  trickle. The file system had reached 87% of its inodes, so small grants are the suspect.
- Under bursts to the edges, TCP retransmission timeouts in the tunnels coincide with connections that
  hit their idle timeout of 3 s. The clients reconnect or flush, without an error.
- Among 1,000 clients that connected at once, one session expired at sequence 0 without any client
  reporting it, probably after a lost reply to its opening.
- `memory-pressure` at the full size needs `--remove-files` with 24 GB of free disk: five local replicas then
  have 2.4 million inodes.
