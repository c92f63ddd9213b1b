# What `close` waits for

## Problem

P1 makes `close` a save that must survive the loss of the client and its disk. A thread that waits
for the datacenter at 40 ms closes at most 25 files a second, so unpacking Linux (78,000 files) would
take 52 minutes.

## Options

| Option | Why not, or what it costs |
|---|---|
| Wait for the datacenter | Correct, and built: it is what `--edges 0` does. Concurrent closes share a round trip, but `tar`, `cp` and `git` close from one thread. |
| Journal on the client's disk | Not built. P4 discards the epochs of a client that stays away, and P1 allows the disk to be lost, so the journal would save nothing. |
| `close` does not save | Built as `-o close=async`. It gives up a clause of P1, so it cannot be the default. |
| A majority of three edges in the office | Chosen. One LAN round trip and one `fdatasync`. |

The figures for all three built options are in [performance.md](../docs/performance.md).

## Decisions within the edge design

**An edge acknowledgement counts only while the client's lease is valid.** The first idea was to rely
on the fence alone. But a fenced edge that loses its disk forgets the fence, and with one edge that
was never fenced it forms a majority that would "save" an epoch after the recovery has ended. A
valid lease proves that the recovery has not begun, whatever the edges remember.

**An edge proves by itself that it has lost nothing.** The alternative was for the coordinator to
record each edge's incarnation, which needs a WAN message and a Raft entry per edge restart. Instead
the client tells each new connection how far it has sealed. An edge whose log reaches that point in
the current process holds all that it ever acknowledged, even on a restored disk.

**An expired session is never resumed.** Resuming would spare an office its cache after a cut, but
needs a second path through the recovery. Instead every epoch goes to the edges within 500 ms, saved
or not, so the one recovery path loses nothing in an office cut. The cost is a cold cache afterwards.

**A file operation waits once for an edge-backed lease.** Proceeding under a plain exclusive lease and
upgrading in the background saves nothing, because the first `close` then waits for the same round
trip, and it sends the data of a temporary file over the WAN. `mkdir` and `rmdir` do not ask for
backing on the parent: no `close` follows them, and a backed lease on a directory such as the root
would block every other office during a cut. Directories that the session created are the exception,
since the [promise check](promise-check.md) saw a cut discard work in a private tree.

**Batches end between the lives of short-lived files.** Holding epochs for 5 s is not enough to keep
temporary files off the WAN: a file that is created at 4.9 s and removed at 5.3 s straddles the cut.
Each epoch therefore records the earliest creation that it cancels, and the reintegrator moves the cut
to the nearest point that no such life spans. With overlapping lives there may be no such point, and
the files across the cut are sent. Dropping their data from the batch was rejected: another client
could then see a state that the writer's history never had.

**Slow edges.** Sending every saved epoch to the datacenter as well would make "whichever is first"
literal, but would also send every temporary file. A save goes there only after 150–300 ms without a
majority, or at once if no majority is connected.

## Where the time of a close goes

On 32 idle vCPUs at 40 ms, create + write 2 KiB + close takes 830–900 µs (medians of three runs). With
`close=async` it takes 230 µs. Three concurrent 4 KiB `O_DSYNC` writes to that disk take 260 µs each,
with or without `O_DIRECT`, so direct I/O was not built. The remaining 350–400 µs are three TLS records
each way and the wake-ups of the edge, the mount's runtime, its FUSE worker and the caller.

Commit 58c82b9 polls in the runtimes of the edges and the mount during a stream of saves. Alternating runs:

| | Sleeping | Polling |
|---|---|---|
| 1 thread, median µs | 830, 892, 900 | 754, 761, 870 |
| 1 thread, files/s | 1,122, 958, 874 | 1,073, 1,035, 922 |
| 16 threads, files/s | 6,548, 6,957, 6,642 | 7,415, 7,754, 7,131 |

I expected 200 µs from two fewer wake-ups. It gave about 80 µs and no clear gain in the rate of one
thread, for up to four busy cores, so it was removed.

## The second attempt

A `perf` trace of system calls, wake-ups and block requests, for one file of median duration on 8 vCPUs,
with two edges and direct I/O already in use. Tracing inflates each step.

| Step | µs |
|---|---|
| RELEASE of the previous file, LOOKUP, CREATE, WRITE and the arrival of FLUSH | 205, of which 45 wake the FUSE worker |
| Seal, encrypt and send twice; wake the edges | 105 |
| The edge decrypts and builds its record | 45 |
| Two edges write and flush on one virtual disk, whose flushes take turns | 355 |
| The edge replies; the mount's runtime wakes and answers FLUSH | 90 |
| The caller wakes | 75 |

The guess that the path had hops to remove was wrong. The FUSE worker already sent inline, the edge
synced on the thread that read the socket, the edges shared one message, and LAN traffic bypassed the
link emulator. The cost is the disk, and wake-ups of vCPUs that halt because a sync outlasts their
200 µs of idle polling.

A durable write to a written file takes 175 µs alone, 230–310 µs for two writers and 280–350 µs for the
second of three. With 140 µs for the three calls under `close=async`, **the roofline of one thread is about
400 µs on one shared disk**, before any network or wake-up. Each of 16 threads waits for a running sync and
then its own, which bounds them near 20,000 files/s.

Each variant had its own cluster with one server, and they took turns at runs of 80 ms, 30 times. The
host took 3% of the CPU time in bursts, so the table has the best decile.

| Variant | Median of 1 thread, µs | 1 thread, files/s | 16 threads, files/s |
|---|---|---|---|
| Replies after the mutex is released; one acknowledgement per received batch | 700 | 1,353 | 9,546 |
| With the majority first and direct I/O | 638 | 1,528 | 10,018 |
| With polling by the runtime and one worker | 560 | 1,664 | 10,746 |
| **With polling by all workers that had a backlog** | 506 | 1,803 | 13,317 |
| That, without direct I/O | 518 | 1,782 | 10,980 |
| That, with all three edges at once | 548 | 1,664 | 12,919 |
| That, with one save in flight and the later ones grouped | 537 | 1,735 | 11,212 |

- **Majority first** saves a third of the messages and syncs. Its price is 5 ms for one save when a
  preferred edge stalls, and that a save waits for the slower of two edges, not the second of three.
  On edges with their own disks it was not compared.
- **Polling** must yield, presumably because the kernel wakes the caller or the block layer's worker on
  the poller's CPU. Without yields, a file took 1.3 ms instead of 0.87. Polling in the edges showed no
  gain even with yields. On saturated CPUs a yield costs a time slice, and one file took 1.9 ms instead
  of 0.5, so a long yield suspends it.
- **Grouping saves in the mount** is "Keep one save in flight to the edges, and group the later ones"
  (644c7ef), reverted. The edges already share syncs, and it idles their disks for a round trip.
- **A speculative save at the write** was not built. It can overlap only the 45 µs from the reply to WRITE
  to the arrival of FLUSH, and `tar` and `cp -a` change times and modes in between, which would make
  their `close` wait for two syncs.
- **Direct I/O** holds each sync marker back until the next write. A first version rewrote the whole last
  block at close, which repaired the damage that the storage tests had planted.

Without edges, 1, 16, 64 and 256 threads close 22, 344, 1,340 and 4,146 files/s, in 45 to 54 ms each.

Before and after all of this, alternating on 8 vCPUs:

| Cluster | Figure | Before | After |
|---|---|---|---|
| One server; median of 25 runs of 0.1 s on a quiet host | Median of 1 thread, µs | 920 | 682 |
| | 1 thread, files/s | 1,034 | 1,315 |
| | 16 threads, files/s | 7,044 | 10,574 |
| Five servers on the edges' disk; three runs of `mutation_benchmark` on a disturbed host | Median of 1 thread, µs | 1,158, 1,029, 1,456 | 767, 1,520, 725 |
| | 16 threads, files/s | 5,701, 5,599, 4,141 | 5,809, 5,246, 6,967 |

The goals of 400 µs and 25,000 files/s are not met.
