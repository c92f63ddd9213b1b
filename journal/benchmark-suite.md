# The benchmark suite

## Problem

Two scripts covered half of the goals. Nothing measured peers, idle trees, aged trees or real TCP, and
a comparison with another commit took separate runs. [docs/performance.md](../docs/performance.md) has the
figures: from 510ca88, except the 4 GiB rows and the stopped run of 2 million files, from 65b9888.

## Decisions

| Question | Choice |
|---|---|
| Structure | A workload is a function, and a variant starts a file system. Every step records the same counters. |
| Checking builds | The build is made reproducible, and every run must give the same `vmlinux`. That costs nothing, where `diff -r` took 36 s. |
| Filling a tree that is not timed | 32 processes copy it. `tar` waits for each `close`, and took 120 to 200 s. |
| Packet-level link | The kernel has no netem, so `delay_link` joins two namespaces by TUN devices. The tunnels between the available machines have 60,000-byte packets, which hide slow start. |
| Round trips of waiting | The mount's own counter. Cold minus warm time would include CPU time. |
| Ten times larger | Ten copies of `arch/`, because ten Linux trees with five replicas exceed the 8-vCPU machines' disks. |

## Wrong guesses

- A warm build took 188 s on a small disk, and I suspected the host. It had waited 81 s for the WAN: a
  local cluster divides the free space among its mounts, which left a disk cache of about 300 MB. The
  suite now sets the default of a real mount.
- `cp -a` once took 8 s instead of 1.5. I blamed the 5 ms delay for the third edge. It did not recur in
  later runs, and is unexplained.
- I expected real TCP to slow every row. It did slow a 1 GiB write from 14.7 to 19.2 s on early code. On
  the final code, builds and tree operations are within the noise, and a large read loses 11 points.
- The floor ran in the benchmark's session, and so in the compilers' scheduling group. It now has its own.

## Limits and gaps

| Row | Limit | Gap |
|---|---|---|
| Warm build | The floor: 1.19 to 1.26 times ext4 in the three rounds | None that three runs can show |
| Cold build | The warm build | 3.5 to 3.9 s of waiting, about 90 round trips |
| No-op build | The floor: 1.06 times ext4 | 0.4 s, not broken down |
| `git status` after idling | The floor | The kernel's entries end with the lease. `entry_timeout=1h` removes most of it. |
| `cp -a`, `git clone` | 909 durable closes of 0.6 ms, and a flush | Three or four round trips for leases, and the program's other calls |
| Mutations, 16 threads | The floor | Up to 1.85 times; not broken down here |
| Write 4 GiB | 34.4 s at 1 Gbit/s | Probably the one disk under five replicas: [write-throughput.md](write-throughput.md) |
| 2 million files | Durable closes: 200 s at 10,000 per second | Renames and deletions wait 266 s for evicted leases |

The mount's CPU time per build rose from 32 to 78 s on 32 vCPUs, presumably from polling. Five
idle servers and three edges use 0.23 CPUs, which was not profiled.

The 8-vCPU machines are too noisy to rank the deployments' builds, apart from `--edges 0`.

## Peers

Operations per second with 1 / 16 threads. At 0 ms these are medians of three runs.

| | Create | Chmod | Utimens | Rename | Unlink | Mkdir | Append |
|---|---|---|---|---|---|---|---|
| CephFS, 0 ms | 494 / 1,198 | 1,598 / 4,682 | 1,920 / 4,666 | 464 / 1,353 | 864 / 2,414 | 855 / 2,097 | 4,859 / 7,736 |
| MooseFS, 0 ms | 761 / 2,783 | 4,293 / 12,540 | 4,382 / 12,458 | 2,518 / 6,361 | 4,395 / 12,806 | 3,710 / 12,187 | 34,632 / 146,452 |
| SeaweedFS, 0 ms | 190 / 2,166 | 691 / 6,533 | 848 / 8,161 | 279 / 2,508 | 465 / 4,377 | 572 / 6,211 | 504,895 / 2,592,117 |
| CephFS, 40 ms | 24 / 363 | 1,783 / 5,303 | 1,861 / 5,725 | 23 / 343 | 24 / 377 | 24 / 372 | 4,360 / 9,132 |
| MooseFS, 40 ms | 8 / 56 | 25 / 232 | 24 / 246 | 12 / 122 | 25 / 239 | 24 / 239 | 42,205 / 83,704 |
| SeaweedFS, 40 ms | 3 / 48 | 7 / 121 | 7 / 123 | 3 / 55 | 6 / 95 | 8 / 129 | 107,303 / 253,141 |

The 40 ms runs of the peers shared one machine, because they only wait.
