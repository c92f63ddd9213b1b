# A build on saturated CPUs

[kernel-performance.md](kernel-performance.md) tuned the request loop with 16 jobs on 32 CPUs. A build machine
runs one job per CPU, and the daemon shares those CPUs. All times are `make -j8 kernel/` of Linux 6.1
tinyconfig on 8 virtual CPUs with Linux 7.3, warm, at 40 ms, with the variants taking turns. The cluster runs on
the same CPUs. That build sends 99,000 OPEN and as many RELEASE requests, and about 13,000 others.

## Ways to wait for a request

| Variant | Seconds | Daemon CPU, s (median) |
|---|---|---|
| ext4 | 8.33, 6.63, 7.27 | |
| epochfs (g++ -O2) | 10.76, 9.39, 10.19 | 8.4 |
| `local_replies=off` | 9.35, 8.96, 10.72 | 7.0 |
| `busy_poll=0` | 10.45, 9.94, 11.06 | 4.6 |
| Floor (clang -O1), whose OPEN and RELEASE take no lock | 9.32, 8.91, 9.60 | 7.3 |
| Floor without polling | 10.30, 8.70, 9.48 | 4.1 |
| The same with a time slice of 100 µs | 10.29, 9.12, 9.86 | 4.1 |
| Floor, 8 workers that block in `read` | 9.40, 9.72, 9.48 | 4.4 |
| Floor, 8 workers on one edge-triggered epoll | 8.74, 9.03, 9.41 | 4.5 |
| The same with a time slice of 100 µs | 9.64, 9.71, 9.46 | 4.8 |
| The same under `SCHED_BATCH` | 8.96, 8.89, 9.00 | 2.9 |
| The same under `SCHED_IDLE` | 8.00, 8.35, 8.94 | 2.5 |
| Floor without OPEN and FLUSH | 8.10, 7.26, 7.50 | 0.2 |

Polling and reply writers gain nothing here, and nearly double the CPU time. Without polling, epochfs uses 4.6 s
against 4.1 s for the floor, so wake-ups cost far more than the handlers and their global lock. A short time
slice was a wrong guess: workers that do not preempt are faster. `SCHED_IDLE` starves beside CPU-bound
programs. `SCHED_BATCH` should make each request of a serial program wait for a time slice there, which was
not measured.

## Deleting the reply writers and the delegate

Commit a8eb724, on the branch `fast-epoll`, replaces them, and the activation of workers, with one epoll descriptor. One worker
polls while at most three quarters of the CPUs are busy. Both sides were built with clang -O1, and the build
uses a separate output directory.

| Variant | Seconds | Daemon CPU, s |
|---|---|---|
| ext4 | 7.98, 7.48, 7.60 | |
| Reply writers and delegate | 11.12, 10.97, 10.68 | 8.8, 8.8, 8.8 |
| epoll, 4 workers | 11.85, 9.96, 10.52 | 7.3, 6.4, 6.6 |
| epoll, 8 workers | 10.58, 10.76, 10.27 | 6.4, 6.8, 5.8 |
| epoll, floor | 9.48, 9.84 | 5.4, 5.6 |
| epoll, sources on a mount without OPEN | 9.26, 8.09 | 2.0, 1.8 |

| Thousand calls/s | chmod, 1 thread | rename, 1 thread | chmod, 16 threads | rename, 16 threads |
|---|---|---|---|---|
| Reply writers and delegate | 34, 29, 25 | 18, 10, 25 | 81, 109, 147 | 21, 24, 37 |
| epoll | 8, 18, 19 | 3.3, 5.5, 6.0 | 66, 73, 95 | 19, 31, 31 |

It saves a quarter of the CPU time, and 4% of the build time, which is within the noise. One thread on idle CPUs
loses up to two thirds of its rate, so it was not merged. Still to try: the epoll loop with reply writers that
run only while CPUs are idle, and a stricter test for idle CPUs, since the daemon used more than the 4.6 s of
`busy_poll=0`.

## Mounts without OPEN

Only omitting the request comes near ext4. `open_requests=off` replaces each job of OPEN and RELEASE:

| Job | Replacement |
|---|---|
| Repeat a permission check on attributes that the kernel may have ignored | The GETATTR of that check already waits for a refresh. If no refresh reaches the inode, it fails with `ESTALE`, and the GETATTR of the restarted call confirms the mode. |
| Count the handles of a file | Every file that the kernel knows counts as open, except for eviction. |
| Invalidate an unconfirmed size | Such attributes get no timeout. |
| Tell the watchdog which pages to drop | A file is listed from its first READ until its FORGET. |
| Remove locks | Locks are refused. |

Seeds of `simulate_mounts` from 1,000,000,000 add such a mount. They do not reach the `ESTALE` case, so
`test_mount_kinds.py` covers the mount point to make refreshes fail.

With the merged request loop (clang -O1), and the output directory on an ordinary mount:

| Sources | Seconds | Median over ext4 | CPU of the daemons, s |
|---|---|---|---|
| ext4 | 8.39, 8.53, 8.27, 8.11 | | |
| On the ordinary mount | 12.83, 11.10, 11.19, 12.01 | 1.39 (goal: 1.20) | 9.2 |
| On a mount without OPEN | 10.13, 9.72, 10.08, 9.62 | 1.19 (goal: 1.10) | 4.4 |

The output mount still receives 5,000 opens and each durable `close`. The epoll loop served the same requests
with under 2 s of CPU time, so polling and the reply writers are the first suspects for the remaining gap.

## One worker per CPU

The device has one queue and does not say on which CPU a caller runs. FUSE over io_uring has a queue per CPU,
but the kernel disables it by default, so it was not tried. The scheduler can do the same: each CPU has a
pinned `SCHED_BATCH` worker, a request makes them all runnable without preempting anything, and the first to
run is the one whose caller has just gone to sleep. RELEASE requests wait in the queue until then.

From here on the servers and edges are on other machines, and programs are built with clang -O1 unless stated.
The machine's speed varied by up to half between turns, so some tables divide the elapsed time, times 8 CPUs, by the
build's user CPU time.

### As the only mechanism

Commit 374ec15, on the branch `fast-per-cpu`, deletes polling, the reply writers and the delegate. Workers that
are woken in vain park, a locator activates those of callers, and a worker replies under `SCHED_IDLE` so that
its caller stays on the CPU. I expected 12 µs per request on idle CPUs too. Single runs on the floor:

| Thousand `chmod`/s on idle CPUs | 1 process | 4 | 16 |
|---|---|---|---|
| Polling and reply writers | 84 | 126 | 245 |
| Workers per CPU | 35 | 53 | 166 |
| The same without `SCHED_IDLE` | 10 | 65 | 150 |

Each listener on an idle CPU costs the caller an interrupt, under the lock of the device. So both mechanisms
stay, and the load of other processes selects one. Under `SCHED_OTHER` the pinned workers caused six times as many
interrupts in a build, and gained nothing over polling.

### Listeners on idle CPUs

Even a saturated build has idle CPUs at times. With `poll`, waking their workers took 8% of all CPU time in spin
locks, which cancelled the gain. `poll` hides such wake-ups, because it sleeps again if the request is gone. An
edge-triggered epoll for `EPOLLOUT` returns from each, so a worker can count them and back off.

| Floor, only the compiler commands of `mm/` | Elapsed time over user time | Daemon CPU, s (median) | Thousand interrupts between CPUs (median) |
|---|---|---|---|
| ext4 | 1.35, 1.31, 1.28 | | 1 |
| Polling | 1.59, 1.57, 1.57 | 3.1 | 26 |
| Per CPU, without a backoff | 1.49, 1.46, 1.46 | 1.5 | 20 |
| 0.3 ms after 1 miss | 1.53, 1.53, 1.43 | 1.5 | 10 |
| 1 ms after 3 | 1.41, 1.41, 1.42 | 1.2 | 7 |
| **3 ms after 8** | 1.37, 1.36, 1.42 | 1.1 | 8 |

In two further turns, 32 misses lost 4%, and 10 ms changed nothing. Neither did a load threshold of 30% in place of 60%.

### Beside other programs

Beside 12 busy loops on 4 CPUs, one process made 27,000 `chmod`/s against 8,000 with polling, so the fear that
`SCHED_BATCH` costs a time slice per request was wrong there. On 32 CPUs with a load average of 115 from other
sessions, it made 2,500, 4,800 and 16,000 against 22,000, 13,000 and 23,000. A time slice of 100 µs did not help, so
the workers stay off above a load average of 2.5 per CPU. No build was measured on more than 8 CPUs. The limit of 32
is an estimate from the cost of waking all workers under one lock.

## OPEN without the global lock

OPEN reads `are_permissions_confirmed` and `revalidated_files_`, and changes `open_count`, which recalls and
lookups read. A queue of opens that the next handler applies would race with a running handler, and one shared
handle per file would break `flock`. So a handler delegates a file whose OPEN would only count, and
`InodeTable::find_inode` revokes that and adopts the open handles. The handlers then see the same state as
without delegations.

One check read the table of handles without finding the inode first, so `O_RDONLY | O_TRUNC` kept a handle
without FLUSH. Seed 88001562 of `simulate_mounts` found that before the merge.

| `make -j8 kernel/` | Elapsed time over user time | Daemon CPU, s |
|---|---|---|
| ext4 | 1.62, 1.54, 1.53, 1.49 | |
| Workers per CPU | 2.05, 1.94, 1.89, 1.89 | 5.6, 5.2, 4.9, 3.9 |
| And delegations | 2.10, 1.83, 1.88, 1.84 | 5.3, 4.4, 4.8, 3.6 |

READ, LOOKUP and GETATTR still take the lock. They are 4% of the requests of a build.

## The whole build

| `make -j8` of tinyconfig | Seconds | Daemon CPU, s (median) |
|---|---|---|
| ext4 | 32.0, 36.9, 35.9 | |
| Floor | 40.5, 45.3, 44.0 | 19.9 |
| Before both changes | 56.1, 54.6, 54.6 | 47.4 |
| After them | 47.3, 51.1, 52.8 | 32.2 |
| Sources on a mount without OPEN | 42.4, 48.1, 46.5 | 16.7 |

That is 6% less time and a third less CPU time, far less than the compiler commands alone suggested.
[docs/performance.md](../docs/performance.md) has the figures with -O2, which miss every goal. In a profile, 19% of the
CPU time is idle, and the workers per CPU take 5%, of which 0.7 points are the code of epochfs. The build has over 1,000
durable closes of about 5 ms each, during which a job's CPU idles. `fixdep` is a short process that opens every
header again, and may often start on a CPU whose worker is backing off; that was not measured. The daemon also polled the
threads of earlier replies up to 15,000 times per build, probably for the RELEASE of files that it had written.

## Copying a tree

`tar x` of 909 files takes 5.6 s under `strace`, of which 5.0 s are in `close`, so the other calls and their handlers
hardly matter. A save takes 5.5 ms, against 3.6 ms for one TCP round trip and 0.25 ms for a sync. It waits for the
slower of two edges, and all three copies pass one tunnel, which the roofline does not count. `busy_poll=0` made no
difference: 8.6 and 6.4 s against 9.2 and 5.8 s. Nothing in the save path was changed.
