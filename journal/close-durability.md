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
