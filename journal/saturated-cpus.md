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

## OPEN without the global lock

Not built. OPEN reads `are_permissions_confirmed` and `revalidated_files_`, and changes `open_count`, which
recalls and lookups read. Its gain is at most the distance to the floor, about 9%.
