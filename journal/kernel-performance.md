# The cost of the kernel interface

Coherence is in [kernel-interface.md](kernel-interface.md). `bench/kernel_interface.py` runs the
comparisons, and `epochfs status --json` counts requests by opcode. The floor is `fuse_floor`, an
in-memory file system on the same request loop. The counts in the later sections come from Linux 7.3 on a machine
that was shared with other builds; its times varied by more than 2×, and are left out.

## Against the floor

Measured on an idle machine with 32 virtual CPUs, at 40 ms, before the size refresh was added.

| Seconds, `make -j16` of four directories | ext4 | Floor | epochfs |
|---|---|---|---|
| Build | 10.23, 9.74, 9.61 | 12.17, 11.67, 11.48 | 15.32, 15.13, 13.77 |
| No-op build | 1.15, 1.10, 1.07 | 1.31, 1.33, 1.27 | 3.59, 3.57 |

The epochfs runs include 25 to 50 round trips for leases that were downgraded between their turns,
which the client has since stopped doing. The floor alone is 1.2× ext4, so a build within 1.10× needs
fewer requests per open than a durable `close` allows.

| Thousand operations/s, 16 threads, two runs | Floor | `close=async` | With `workers=16` |
|---|---|---|---|
| create, write, close | 42, 42 | 20, 18 | 17, 16 |
| chmod | 261, 271 | 151, 118 | 108, 123 |
| rename | 85, 83 | 30, 32 | 24, 24 |
| unlink | 129, 130 | 51, 48 | 48, 46 |

More than 8 workers lose, which points at the time under the runtime's mutex. In a profile, B-tree
searches of the kernel's names and inodes and of the client's entries took about 40% of that time.
Hash tables for the point lookups are the next thing to try.

## Where the time goes

In a profile of 16 threads that create, open, chmod and unlink, the handlers and the client took a
fifth of the workers' CPU time. Writing the reply, which wakes the caller, took over three fifths. So
for one caller, the number of requests and of wake-ups matters most.

## Threads

Handlers never block: a request that needs a lease is kept, and the thread moves on. They run under
the runtime's mutex, and the `read` and `writev` of the device run outside it.

One worker polls for 50 µs after each request and then sleeps in `poll`. A worker that finds four
requests in a row activates another. Idle workers wait on a condition variable, because a thread that
sleeps on the device is woken by every request. An idle mount used 10 ms of CPU time in 3 s. Polling
is off below 4 CPUs.

The first version slept on the mutex. On a quiet machine 16 threads then reached only 12,000 renames
per second, against 6,400 for one. A thread now spins for 30 µs first.

## Opens

Building `kernel/`, `mm/`, `fs/` and `lib/` of tinyconfig sends 272,000 OPEN and as many RELEASE
requests, and about 30,000 others.

| Strategy | Requests per read-only open | Daemon CPU time of the floor | What it gives up |
|---|---|---|---|
| OPEN with `NOFLUSH` (chosen) | 2, of which 1 is awaited | 15.0 s, polling included | |
| No OPEN, FLUSH kept | 1 | not measured | RELEASE, and with it `flock`; `EIO` per descriptor; knowing which files may be mapped |
| Neither | 0 | 1.1 s | all that, and a `close` that saves |

Both switches are per mount and permanent, and the kernel has no flag that skips only the OPEN of a
read-only file. With a durable `close`, the first row is the floor. OPEN needs no lease, and is
answered without entering the client. OPENDIR is disabled, so a cached listing costs no request.

## Writes

The page cache gains nothing for a write-only descriptor: without the write-back cache every write is
sent at once, and `AUTO_INVAL_DATA` drops the pages when the kernel next sees the new `mtime`. It
also ends a request at the first partial page. Such descriptors now use direct I/O.

| | Page cache | Direct |
|---|---|---|
| Awaited requests of create, write, close | 5 | 4 (no GETXATTR) |
| WRITEs for `tar x` of 1,276 files | 5,353 (from the mutation count) | 3,550 |

In exchange the adapter removes file capabilities, honors `O_DSYNC`, and drops cached pages before it
replies, if there can be any. `tar` still causes one GETXATTR per file, through `fchown`.

## Timeouts

Timeouts that end with the lease make every name cost one LOOKUP per lease period. With
`entry_timeout=1h`, only the attributes of directories and of open files end with the lease. Every
path walk checks the former and every use of a descriptor the latter, so a paused daemon still stops
both.

| Requests other than opens and I/O | Default | `entry_timeout=1h` |
|---|---|---|
| `find -size` after 25 s idle | 22,849 LOOKUP | 2,952 GETATTR |
| Build | 11,353 LOOKUP, 4,507 GETATTR | under 2,000 LOOKUP, 10,713 GETATTR |

A build gains nothing, because opening a file must invalidate its long-lived attributes. The option
is off by default: `fstat` on an `O_PATH` descriptor passes neither check, and a fence can no longer
fall back on the timeout, so it needs root.
