# Transport

## Problem

A durable `close` goes from a FUSE thread to three edges and back, so every thread wake-up on that
path adds to every file that a build writes. The same code must also carry more than 1 Gbit/s on one
connection without holding a runtime's mutex, and emulate a WAN for the local cluster without root.

## Decisions

| Decision | Alternative | Reason |
|---|---|---|
| A mutex serializes a runtime. The calling thread runs the tasks that it posted, and a background worker runs its own completion. | Post everything to the runtime's thread | Fewer wake-ups; see the second table. If another thread waits for the mutex, posted tasks still go to the runtime's thread, so they batch under load. |
| Sends are queued under the mutex and written right after its release, by the same thread. | Write inside `send_message` | One write per connection and task, and no system call under the mutex. |
| OpenSSL on our own BIO, with Asio only for readiness | `asio::ssl::stream` (not built) | That stream belongs to one strand, which rules out writes from the calling thread, and it writes each 16 KiB record separately. |
| The hello has no answer except a refusal. | Hello and acknowledgement | The first message leaves after two round trips (TCP, TLS) instead of three. |
| Runtime timers share one `CLOCK_BOOTTIME` timerfd, which a cancellation leaves armed. | Asio timers | Those do not count suspend, which lease expiry must. |
| The idle timeout counts four silent ticks and skips a late tick. | A deadline since the last byte | After a pause, a deadline closes healthy connections whose bytes are waiting in the socket. Detection takes 1 to 1.25 timeouts. |
| Certificates are valid at all times. | Expiry | A stepped wall clock must not disconnect a node. |
| A WAN connection runs through a relay thread and a socket pair. Any other only checks the partition flags before each read and write. | A proxy process; netem | Local traffic gets no extra hop, and no privilege is needed. |
| On an emulated link, a connection queues 0.5 ms of bytes at a time and at most 2 ms ahead. A single packet overtakes the queue. | One FIFO per link | A renewal would wait behind every bulk connection's window. |

## Measurements

`transport_benchmark`, g++ 12 `-O2`, glibc malloc, loopback, both ends in one process. The machine
was a 32-core AMD EPYC virtual machine **shared with other builds, at a load average of 40 to 50**.
Three runs; latencies are medians with a 2 KiB request from a thread outside the runtime.

| Case | Result |
|---|---|
| Round trip, control connection | 42, 42, 43 us |
| The same with link emulation enabled, inside the datacenter | 43, 43, 45 us |
| Round trip, bulk connection | 74, 87, 199 us |
| Save on 2 of 3 edges, with empty background work and no disk | 123, 129, 158 us |
| 100-byte messages, each sent and acknowledged separately | 172,000 to 185,000 per second |
| 1 MiB messages, control connection | 4.7, 5.1, 6.2 Gbit/s |
| 1 MiB messages, bulk connection | 2.8, 3.2, 3.3 Gbit/s |
| The same with zstd, incompressible | 3.2, 3.3, 3.8 Gbit/s |
| The same with zstd, 3 random bits per byte | 2.1, 2.2, 2.3 Gbit/s before compression |
| Emulated 40 ms and 1 Gbit/s: bulk throughput | 0.92, 0.95, 0.95 Gbit/s |
| Emulated link: control round trip, link idle | 40.5 to 40.6 ms |
| Emulated link: control round trip, link saturated | 42.6 to 42.9 ms |

The control round trip is bimodal: other runs of the same code gave about 145 us. One earlier run,
at a load average of 25, gave 11.5 Gbit/s on the control connection and 4.1 on the bulk one. The
reason for that gap was not profiled.

Each shortcut was then removed by itself. Five alternating runs of 1 s, at a load average of 50 to 95:

| Variant | Voluntary context switches per save | Median save, us |
|---|---|---|
| All shortcuts | 8.6 to 9.5 | 114 to 189 |
| Posted tasks always run on the runtime's thread | 9.5 to 9.8 | 113 to 152 |
| Completions run on the runtime's thread | 11.2 to 11.6 | 127 to 172 |
| Only the runtime's thread writes | 11.9 to 12.8 | 110 to 164 |

The shortcuts save the expected context switches. The guess that this would show in the latency was
**not confirmed**: the spread between runs exceeds the differences, and the variant with all shortcuts
has the worst runs. Repeat this comparison on an idle machine.

Spinning for 500 `pause` instructions before sleeping on the runtime's mutex was tried and dropped.
With 8 threads that each hold the mutex for 2 us out of 22, it gave 102,000 to 146,000 calls per
second against 112,000 to 144,000 without. That too deserves a run on an idle machine.

## Limits

- The emulated link has no slow start and no loss. Its window is 16 MiB per connection. Traffic
  resumes up to 100 ms after a partition heals.
- The relay lives in the connecting process. Pausing or killing that process also stalls or loses
  the bytes in flight, and the peer sees the close of a killed process even during a partition.
- A control connection sends its keepalives from the runtime's thread, so a task that runs longer
  than the idle timeout makes the peers close it.
- The limits on frames and read-ahead count serialized bytes. A parsed message can be many times
  larger.
