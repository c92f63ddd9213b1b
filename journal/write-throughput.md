# Throughput of one writer

## Mutations through the library

The goal is 1 million mutations/s on one thread: 1 µs each. The profile was flat apart from these.

| Cost | Share of the thread | Change |
|---|---|---|
| Sealing built a message tree and then serialized it | A quarter, with the next row | One reused message borrows each object's attributes and is serialized at once. |
| Objects that ended in the epoch of their creation stayed cached until its commit | | They are erased at once, and a name that returns to its old state leaves the epoch. |
| The caller encoded, encrypted and sent each epoch three times | A tenth | Messages above 64 KiB leave on the runtime's thread. |
| Three clock reads | 8% | Two. |
| Folding parsed every object | 40% more, on background threads | It scans the wire format, and copies or drops all but the objects that change repeatedly. |

These were not timed one by one. Three alternating runs of `bench fleet --clients 1 --duration 4s
--outputs-per-save 1000000` on 8 vCPUs, which also include the [longer batches](fold-time.md) and the
changes to the cache and the servers of the same period:

| Thousands per second | Before | After |
|---|---|---|
| Accepted | 523, 584, 489 | 672, 696, 588 |
| Committed | 407, 460, 381 | 616, 644, 542 |

What remains is 6,300 instructions per mutation under callgrind, of which no function has more than 4%.
300 are the benchmark's generator of file contents. The thread also waits about a tenth of its time for the
mutex, while commits erase destroyed objects.

| Tried | Result |
|---|---|
| Link-time optimization of the client | 4% fewer instructions, about 6% less time. Not adopted. |
| Transparent huge pages | 664,000 against 654,000 mutations/s. Not adopted. |

A thread that calls in a loop could starve the runtime's thread, which sends keepalives and renewals. That
is the inferred cause of edges closing the connections of busy load clients. After 2 ms a waiter now
has priority. A lightly loaded client process has 4 threads and 2 MB of private memory.

For a recall of 100,000 creates, the client seals in 46 ms and compresses and encrypts in 30 ms.

## One large file

4 GiB and a flush, over a packet-level link with 40 ms, 1 Gbit/s and a 40 ms queue, with BBR. Headers
leave 96% of the link for data. To separate the protocol from the disk, one server and the edges ran on
tmpfs, on 8 vCPUs. Alternating runs:

| Variant | Share of the link |
|---|---|
| 32 MiB in flight | 84, 82, 83% |
| **56 MiB in flight**, which is half of the default backlog | 85, 88, 90% |
| 32 MiB, and two bulk connections instead of three | 83, 89, 91% |

Batches commit in order. While one connection recovers from a loss or probes its round trip, the others
need a window to keep sending. Two connections lose less, but each is limited to about 650 Mbit/s at
40 ms by the default send buffer, which would not fill a longer link.

Epochs of 1 MiB and batches of 2 MiB replaced 4 MiB and 7 MiB. By itself that gained nothing (56% against 59%
for 1 GiB), because the first version of the credits then stalled the stream.

With five servers and three edges on one virtual disk and 8 vCPUs, 2 GiB reached 66% at the smaller window.
Each byte is then written an estimated 14 times.

## Two million files

The goal of 4 minutes is not met. Single runs with 16 processes, five servers and one disk on 8 vCPUs:

| Files | Create, s | Rename, s | Delete, s | Waiting for leases, s |
|---|---|---|---|---|
| 1 million, before the change below | 164 | 134 | 54 | 176 |
| 2 million, after it | 314 | 338 | 240 | 380 |

The mount's peak resident size grew by 600 MiB. Creating is bound by the
[durable close](close-durability.md).

Beyond about 400,000 objects the metadata cache evicts, so the renames and deletions fetch their leases
again. The prefetcher followed one cursor, and 16 processes waited for each other's round trips. With one
round per directory, a 256 MiB mount needs 8 requests per directory of 1,000 files instead of 17. Each
renamed file is still fetched twice, first shared for its lookup and then exclusive.

The time per file did not improve at full size. The mount's CPU time per rename rose from 172 to 282 µs
between the two runs, and per deletion from 75 to 178 µs. That rise was not profiled. The runs differ in
size and in other changes, and the larger one held over 120,000 separate lease ranges.
