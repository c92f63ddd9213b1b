# The cost of the kernel interface

Coherence is in [kernel-interface.md](kernel-interface.md). `bench/kernel_interface.py` runs the
comparisons, and `epochfs status --json` counts requests by opcode. The floor is `fuse_floor`, an
in-memory file system on the same request loop. Unless stated, times come from an idle
machine with 32 virtual CPUs and Linux 7.3, at 40 ms, with the variants taking turns. Its times drift by
10% between turns, so only figures in one table compare.

## The starting point

One worker polled for 50 µs, and every worker wrote its own replies.

| Seconds, `make -j16` of four directories | ext4 | Floor | epochfs |
|---|---|---|---|
| Build | 10.23, 9.74, 9.61 | 12.17, 11.67, 11.48 | 15.32, 15.13, 13.77 |
| No-op build | 1.15, 1.10, 1.07 | 1.31, 1.33, 1.27 | 3.59, 3.57 |

The epochfs runs include 25 to 50 round trips for leases that were downgraded between their turns,
which the client has since stopped doing. The floor alone was 1.2× ext4, so the floor itself had to move.

| Thousand operations/s, 16 threads, two runs | Floor | `close=async` | With `workers=16` |
|---|---|---|---|
| create, write, close | 42, 42 | 20, 18 | 17, 16 |
| chmod | 261, 271 | 151, 118 | 108, 123 |
| rename | 85, 83 | 30, 32 | 24, 24 |
| unlink | 129, 130 | 51, 48 | 48, 46 |

More than 8 workers lose, which points at the time under the runtime's mutex. In a profile, B-tree
searches of the kernel's names and inodes and of the client's entries took about 40% of that time.
The kernel's inodes are now in a hash table, and its names outside the tree nodes, which had held three
values each. That alone left 16 threads at 35,000 renames/s: the time was cache misses, as the
[delegate](#one-worker-runs-the-handlers) showed.

## Where the time goes

In a profile of 16 threads that create, open, chmod and unlink, the handlers and the client took a
fifth of the workers' CPU time. Writing the reply, which wakes the caller, took over three fifths. So
for one caller, the number of requests and of wake-ups matters most.

## Threads

Handlers never block: a request that needs a lease is kept, and the thread moves on. They run under
the runtime's mutex, and the `read` and `writev` of the device run outside it.

Workers poll for 50 µs after each request, and the last one for 1 ms unless it was recently preempted.
Then it sleeps in `poll`. A worker that finds four requests in a row activates another. Idle workers
wait on a condition variable, because a thread that sleeps on the device is woken by every request.
Polling is off below 4 CPUs.

The first version slept on the mutex. On a quiet machine 16 threads then reached only 12,000 renames
per second, against 6,400 for one. A thread now spins for 30 µs first.

## Replies on the caller's CPU

A caller that waits lets its virtual CPU halt. An open cost a compiler about 150 µs in all, most of it
as the compiler's own CPU time. A ping-pong over an `eventfd` took 28 µs with a polling thread on
another CPU, and 6 µs with a `SCHED_IDLE` thread on the same one.

| Design | Outcome |
|---|---|
| Per-CPU `SCHED_IDLE` threads read and handle requests | Not built. The queue is shared, so they would serve each other's callers, and be preempted by their own while holding the mutex. |
| Such threads only keep the CPU from halting | One thread made 24,000 `chmod`/s against 39,000 without them. The interrupt costs as much as the halt. |
| Such threads write the reply, which a worker passes through memory | Chosen: 49,000 to 89,000 calls/s in the same run (8 CPUs). |
| They sleep between polls of 30 µs, to return the CPU sooner | Fewer replies were local, and nothing was gained. |
| FUSE over io_uring, which has per-CPU queues | Disabled by default in the kernel, so not tried. |

The variants are in 8bc0488, "Try writing replies on the caller's CPU, and delegating handlers".

`SCHED_IDLE` counts only within a scheduling group, and a daemon has its own. A writer therefore gets
turns beside a running caller, and a short poll ends before the next request. This is why the poll is
long, and why the floor must run in its own session.

| `make -j16 kernel/` on the floor | Seconds | Daemon CPU, s |
|---|---|---|
| ext4 | 4.55, 3.48, 3.99 | |
| Worker polls 50 µs | 5.32, 4.67, 4.77 | 4.8 |
| Worker polls 1 ms | 5.37, 4.42, 4.81 | 4.9 |
| And writers that poll 300 µs | 4.98, 4.37, 4.67 | 9.4 |
| 2 ms | 4.86, 4.48, 4.50 | 15.4 |
| 20 ms | 4.67, 4.70, 4.66 | 51.3 |
| 300 µs, in the session of `make` | 4.31, 4.53, 4.79 | 7.9 |
| No OPEN and no FLUSH | 4.07, 4.12, 4.43 | 1.1 |

Writers poll for 1 ms. The added CPU time is almost all time in which those CPUs would have halted.

| `kernel/` and `mm/`, seconds | ext4 | Floor | epochfs, 50 µs, no writers | epochfs |
|---|---|---|---|---|
| `-j16` | 6.55, 6.74, 6.81, 6.69 | 7.13, 7.23, 7.14, 6.68 | 8.08, 7.97, 7.86, 7.84 | 7.58, 7.89, 6.75, 7.68 |
| Daemon CPU | | 18.5 | 8.6 | 21.8 |
| No-op | 1.16, 1.15, 1.22, 1.07 | 1.19, 1.29, 1.30, 1.20 | 1.49, 1.44, 1.39, 1.45 | 1.45, 1.38, 1.34, 1.46 |
| `-j40` | 5.14, 5.00, 4.88 | | 6.24, 5.67, 5.75 | 6.38, 6.72, 6.36 |

On the saturated machine they cost 11%. They now stop while more than three quarters of the CPUs have
another runnable thread. With that, `make -j10 kernel/` on a noisy machine with 8 CPUs took 6.1, 5.8, 10.0
and 9.0 s, against 6.1, 6.1, 8.8 and 10.6 s without writers.

Per open of the `-j16` build, the daemon uses 137 µs of CPU time, or 54 µs without writers and long
polling. An idle mount uses 40 to 50 ms in 15 s.

### The exit of a killed daemon

A killed daemon twice took 50 to 150 s to exit on a loaded machine. Its only remaining thread was a
writer, in `exit_mmap`: the thread with the least CPU time exits last, and so frees the address space.
The watchdog now returns such threads to the normal policy.

| Seconds from `SIGKILL` to exit: 100 MiB written, 2 CPUs, 4 busy loops on each | Three runs |
|---|---|
| Before | over 40 each time (the limit of the measurement) |
| With the watchdog's reset | 0.33, 0.37, 0.24 |

The daemon shared the scheduling group of the loops. In a session of its own, with autogroups, it took
0.08 s before the change (one run). A kill that also takes the watchdog is not covered. Removing the
writers would cover it, and halve the call rate of one thread.

## One worker runs the handlers

With eight workers taking turns at the mutex, the rename rate implied 14 µs per request, against 2 µs
for a whole mutation through the library. From six active workers, one now runs all handlers, and the
others only read and write the device.

| Thousand calls/s, medians of three | chmod | utimens | rename | unlink | mkdir | write |
|---|---|---|---|---|---|---|
| 16 threads, neither change | 156 | 169 | 35 | 60 | 36 | 213 |
| Delegate | 210 | 237 | 62 | 104 | 68 | 250 |
| Delegate and writers | 232 | 247 | 66 | 114 | 73 | 280 |
| The same with 12 workers | 213 | 239 | 61 | 105 | 73 | 257 |
| Floor, neither change | 312 | 305 | 91 | 139 | 93 | 297 |
| Floor, writers | 334 | 344 | 112 | 154 | 109 | 320 |
| 1 thread, neither change | 25 | 27 | 9 | 13 | 8 | 27 |
| Writers | 38 | 56 | 17 | 27 | 19 | 62 |
| Floor, writers | 50 | 47 | 19 | 26 | 21 | 62 |

With 8 CPUs and four workers the delegate lost 15 to 30%, hence the threshold. The handlers on one CPU
remain the limit for 16 threads.

## statfs

A no-op build sent under 3,000 requests, yet took 0.3 s longer than on ext4. `strace -w` found 27
`fstatfs` calls from `rm -rf` that took 0.27 s together, because each commit outdated the client's
report. The adapter now answers from a report of up to 1 s and renews it in the background.

That cache sat above the client's, so the two ages could add up to 2 s. The client's `UsageCache` has
since taken over both rules, and a flush expires its report.

## Opens

Building `kernel/`, `mm/`, `fs/` and `lib/` of tinyconfig sends 272,000 OPEN and as many RELEASE
requests, and about 30,000 others.

| Strategy | Requests per read-only open | Daemon CPU time of the floor | What it gives up |
|---|---|---|---|
| OPEN with `NOFLUSH` (chosen) | 2, of which 1 is awaited | 15.0 s, polling included | |
| No OPEN, FLUSH kept | 1 | 1.7 s against 2.2 s in a shorter job | RELEASE, and with it `flock`; `EIO` per descriptor; knowing which files may be mapped |
| Neither | 0 | 1.1 s | all that, and a `close` that saves |

Sixteen compilers that parse `fork.c` three times took 1.91 s on ext4, and 2.27, 2.26 and 1.97 s with
these strategies (medians of eight, without writers). Only the awaited request matters, so the second
gains nothing.

Both switches are per mount and permanent, and the kernel has no flag that skips only the OPEN of a
read-only file (read in the FUSE maintainer's tree at 09e95ab1). Without FLUSH, `close` sends a request only
for a dirty inode, and an inode is dirty only with the write-back cache, under which the kernel ignores
another mount's size. So a durable `close` needs the first row. The third would suit `close=async` and
`ro`, but it gives up locks and the knowledge of open files that recalls and long timeouts rely on, and
was built only in the floor. OPEN needs no lease, and is answered without entering the client. OPENDIR
is disabled, so a cached listing costs no request.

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
`entry_timeout=1h` only the attributes of directories and of open files end with the lease. Every
path walk checks the former and every use of a descriptor the latter, so a paused daemon still stops
both.

| Requests other than opens and I/O | `entry_timeout=0` | `entry_timeout=1h` |
|---|---|---|
| `find -size` after 25 s idle | 22,849 LOOKUP | 2,952 GETATTR |
| Build | 11,353 LOOKUP, 4,507 GETATTR | under 2,000 LOOKUP, 10,713 GETATTR |

A build gained nothing, because opening a file must invalidate its long-lived attributes. A file that
was opened repeatedly now keeps the short timeout, and `make kernel/` sends 4,900 GETATTR and under 600
LOOKUP, against 2,000 and 5,500. After 18 s idle, `find -size` over 15,000 paths takes 0.13 and 0.14 s,
against 0.27 and 0.34 s with short timeouts and 0.08 s on ext4 (8 CPUs).

It has two costs. `fstat` on an `O_PATH` descriptor passes neither check. A fence can no longer fall back
on the timeout, so the daemon must be able to inspect every caller. ee7f303 made it the default for root.
That was reverted: it traded a stale answer under a paused daemon for speed, and a default must not.

Directories cannot get long timeouts: a walk from a working directory checks nothing else. A watchdog
process that invalidates them would be frozen together with the daemon's cgroup, and refreshing them in
the background would keep an idle mount busy.
