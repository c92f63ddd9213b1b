# The figures of 0.1.0

[docs/performance.md](../docs/performance.md) has today's. Settings are the defaults unless stated: a 40 ms
round trip, 1 Gbit/s, TLS, five replicas, three edges and durable `close`. Times include the final flush. A
cell has the median and the range of three runs.

## 0.2.0 against 0.1.0

`bench/suite.py build small-tree --jobs 8`, with both versions in turn, on machines with 8 vCPUs that
also run the cluster. The build rows have six runs of d5019f2 on three machines; the others ran on ad1e4f8.

| Seconds | 0.1.0 | 0.2.0 |
|---|---|---|
| Linux build, warm client | 59.4 (52.8–72.3) | 56.9 (53.8–68.6) |
| Linux build, cold client | 62.6 (58.0–69.2) | 63.4 (56.0–75.1) |
| No-op build | 2.64 (2.41–3.44) | 2.69 (2.01–3.24) |
| One file | 6.89 (5.76–8.04) | 7.01 (5.78–7.88) |
| `tar xf` of `include/uapi` | 0.76 (0.75–0.77) | 0.72 (0.68–0.93) |
| `rm -rf` of it from another mount, cold | 1.09 (1.04–1.12) | 2.16 (2.14–2.17) |

The last row is slower, probably because removing a directory from another mount's directory waits for
its commit.

## Linux build

`make tinyconfig` and `make -j16` of Debian's Linux 6.1 (83,755 paths, 1.3 GB), on 32 vCPUs. A cold
client has never seen the sources.

![Build times relative to ext4](build-times.svg)

| Seconds | ext4 | FUSE floor | Baseline | epochfs | Ratio to ext4 | Goal |
|---|---|---|---|---|---|---|
| Warm client | 26.7 (25.2–28.5) | 33.5 (30.2–33.9) | 35.3 (31.7–35.4) | 31.9 (31.7–33.7) | 1.20 | 1.10, missed |
| Cold client | 27.9 (27.2–29.0) | 30.5 (28.0–30.6) | 49.3 (45.8–55.7) | 35.2 (34.2–35.6) | 1.26 | 1.5 |
| No-op | 1.61 (1.56–1.63) | 1.71 (1.65–1.72) | 2.23 (2.05–2.43) | 2.09 (1.81–2.18) | 1.30 | 1.25, missed |
| One file | 4.52 (4.36–4.64) | 5.25 (5.12–5.59) | 6.42 (5.72–6.99) | 5.86 (4.81–6.31) | 1.30 | 1.25, missed |

The warm build is within the range of the floor, which misses the goal too.

On 8 vCPUs, in a git checkout. The goal is 1.25 for each row.

| Seconds | ext4 | FUSE floor | epochfs | Ratio | With `entry_timeout=1h` |
|---|---|---|---|---|---|
| `git status` | 0.24 (0.17–0.25) | 0.31 (0.29–0.52) | 0.36 (0.28–0.37) | 1.5 | 0.32 (0.31–0.38) |
| After a minute idle | 0.31 (0.26–0.42) | 0.27 (0.23–0.49) | 0.96 (0.90–1.19) | 3.1 | 0.39 (0.37–0.48) |
| No-op build | 2.21 (1.86–2.75) | 2.49 (2.34–4.67) | 2.90 (2.70–3.00) | 1.3 | 2.48 (2.15–2.78) |
| After a minute idle | 2.55 (2.01–3.00) | 3.07 (2.49–4.92) | 2.78 (2.52–3.40) | 1.1 | 3.01 (2.29–3.33) |

## Single mutations

Thousands accepted per second, with 1 / 16 threads in leased directories, on 32 vCPUs. Only the first
row waits for a save. The goals are to be within 1.2 times the floor, except in that row, and twice as
fast as the best peer at 0 ms. These are medians; single runs differ by up to a factor of 2.

| Operation | ext4 | FUSE floor | Baseline | epochfs | Best peer, 0 ms | Best peer, 40 ms |
|---|---|---|---|---|---|---|
| Create, write 2 KiB, close | 28 / 250 | 10 / 57 | 1.1 / 4.5 | 1.6 / 10 | 0.76 / 2.8 | 0.024 / 0.36 |
| Rename | 51 / 426 | 10 / 121 | 8.9 / 15 | 15 / 70 | 2.5 / 6.4 | 0.023 / 0.34 |
| Unlink | 66 / 641 | 25 / 151 | 14 / 21 | 20 / 108 | 4.4 / 13 | 0.025 / 0.38 |
| Mkdir | 30 / 332 | 19 / 109 | 9.4 / 16 | 18 / 59 | 3.7 / 12 | 0.024 / 0.37 |
| Chmod | 213 / 2,650 | 59 / 344 | 34 / 59 | 59 / 261 | 4.3 / 13 | 1.8 / 5.3 |
| Utimens | 289 / 2,860 | 51 / 349 | 33 / 63 | 75 / 284 | 4.4 / 12 | 1.9 / 5.7 |
| Append 64 bytes | 700 / 6,354 | 62 / 308 | 30 / 78 | 73 / 282 | 505 / 2,592 | 107 / 253 |

One thread is within 1.25 times the floor, and 16 threads within 1.1 to 1.85 times. The peer goal is met
except for appends, which SeaweedFS leaves in the kernel's write-back cache. Otherwise the best peer is
MooseFS at 0 ms, and CephFS at 40 ms or level with it. On 8 vCPUs, one thread renames 35,000, 26,000 and
25,000 times per second at 0, 40 and 60 ms, with overlapping ranges.

## Trees

Linux's `include/uapi` (954 paths), on 32 vCPUs. The goal is 50 times CephFS at 40 ms.

| Seconds | CephFS, one run | epochfs | Speedup |
|---|---|---|---|
| `tar xf` | 45.4 | 0.86 (0.83–0.94) | 53 |
| `cp -a` | 45.4 | 1.16 (1.00–1.21) | 39 |
| `git clone` | 49.9 | 1.25 (1.19–1.39) | 40 |
| `chmod -R`, cold | 47.4 | 0.85 (0.85–0.86) | 56 |
| `rm -rf`, cold | 54.9 | 1.06 (1.04–1.07) | 52 |

Whole trees, on 8 vCPUs. The writer still holds its leases, and ext4 has everything cached. In the aged
tree, eight mounts have rewritten a tenth of the files. The last three columns are single runs.

| Seconds | ext4 | Baseline | epochfs | Aged | `arch/` | Ten copies of `arch/` |
|---|---|---|---|---|---|---|
| `tar xf` | 14.6 | 135 (112–165) | 89.8 (87.5–136) | | | |
| `find -ls`, cold | 0.82 | 6.10 (5.80–6.16) | 3.72 (3.63–3.77) | 4.27 | 1.76 | 7.43 |
| Its round trips of waiting (goal: 25) | | | 27 | 61 | 31 | 42 |
| Its growth of the mount's memory, MiB | | | 92 | 93 | 24 | 202 |
| Read all files, cold | 3.27 | 46.7 (41.3–50.7) | 25.0 (23.4–27.6) | 23.0 | 3.50 | 29.2 |
| Its files per 40 ms (goal: 100) | | 67 | 126 | 137 | 192 | 230 |
| `chmod -R`, cold | 0.72 | 9.97 (9.73–12.6) | 7.07 (6.39–8.69) | 8.58 | 2.74 | 15.6 |
| `rm -rf`, cold | 16.4 | 11.2 (10.0–13.9) | 6.02 (5.63–6.85) | 7.07 | 2.40 | 13.8 |

A cold build of the aged tree takes 62.5 s, against 36.4 s on ext4 (one run).

## Throughput

Single runs.

| Workload | vCPUs | Result | Goal |
|---|---|---|---|
| Write 4 GiB | 32 | 51.3 s, 67% of the link; 75% on the packet-level link | 85%, missed |
| Read 4 GiB, cold | 32 | 35.0 s, 98% of the link; 87% on the packet-level link | 85% |
| Build mix on the client library | 32 | 696,000 mutations/s accepted, 673,000 committed | 1 million, missed |
| Create, rename and delete 2 million files of 256 bytes, 16 processes | 8 | 362, 268 and 152 s; memory grows by 541 MiB. On 32 vCPUs it was stopped after 400 s. | 240 s, missed |

## Deployments

On 8 vCPUs, where the build competes with the cluster for CPUs. ext4 builds in 51.9 s (42.2–57.6) there.

| | Default | Packet-level link | `close=async` | `--edges 0` |
|---|---|---|---|---|
| Warm build, s | 61.6 (61.1–125) | 74.2 (65.6–94.6) | 70.5 (62.0–76.6) | 100 (95.7–101) |
| Cold build, s | 75.8 (67.6–137) | 79.5 (67.0–84.2) | 73.9 (65.2–77.0) | 102 (95.6–103) |
| `tar xf` of Linux, s | 89.8 (87.5–136) | 85.6 (71.6–112) | 28.9 (22.5–33.1) | |
| `tar xf` of `include/uapi`, s | 1.12 (0.84–2.34) | 1.28 (1.10–3.00) | 0.36 (0.31–0.37) | 41.7, one run |
| Cold `find -ls` of Linux, s | 3.72 (3.63–3.77) | 3.33 (2.83–3.78) | | |
| Cold read of Linux, s | 25.0 (23.4–27.6) | 23.4 (23.4–26.6) | | |
| Files closed per second, 1 / 16 threads | 1,098 / 6,058 | | 8,404 / 17,946 | 22 / 330 |

## Costs

| Cost | epochfs | Baseline |
|---|---|---|
| WAN bytes of a build: sent; received by a cold client | 7.5 MB; 50 MB | 7.5 MB; 196 MB |
| CPU of a warm build on 32 vCPUs: the mount; all servers and edges | 78 s; 8.6 s | 32 s; 15 s |
| The mount's CPU per mutation: on 8 vCPUs; on 32 | 116 µs; 349 µs | |
| CPU per idle minute: the mount; all servers and edges | 0.3 s; 13.5 s | |

The mount's CPU time includes polling while requests arrive. `busy_poll` in the
[mount options](../docs/commands.md#mounts) controls it.

## Method

```sh
bench/suite.py --output samples.jsonl    # every workload, as root; takes hours
bench/suite.py build -v disk -v floor -v baseline=PATH/epochfs -v epochfs --output build.jsonl
bench/report.py build.jsonl --chart build-times.svg
```

- The variants take turns. Each run has a new cluster, checks its results through another mount where it
  has one, and ends with `fsck`. All builds must produce the same `vmlinux`.
- The machines are AMD EPYC virtual machines with Linux 7.3. The whole cluster runs on one of them and
  shares one virtual disk. The one with 32 vCPUs was idle. Those with 8 share their hosts, and the three
  rounds of a Linux row ran on three of them.
- The FUSE floor is an in-memory file system on the request loop of epochfs. The baseline is commit
  237de29, the first that could build Linux.
- The default link is emulated above TCP. The packet-level link delays IP packets between two network
  namespaces, with an MTU of 1,500, a 40 ms queue and the kernel's default TCP settings.
- The peers are CephFS 16.2 (`ceph-fuse`), MooseFS 3.0 and SeaweedFS 4.18, with one server each, no
  replication or encryption, and long cache timeouts. They ran `build/mutation_benchmark` on another
  idle machine with 32 vCPUs: three times at 0 ms, and once behind a packet-level link.

## Scale scenarios

[`epochfs bench`](../docs/commands.md#scale-scenarios) at its full sizes, with files of 256 bytes and 40 million
of them already loaded. Every run read its results back through other clients and passed `fsck`, and no
application saw an error. Two figures in a cell are two runs.

| Machines, all virtual AMD EPYC | vCPUs each | Role |
|---|---|---|
| 20 | 4 | Servers, with 24 GB of free disk each. The tree fills 70% of the inodes. |
| 9 | 2 | Three edges per site |
| 9 | 8 | The client processes, and 12 mounts that run builds |

The three sites are 30, 45 and 60 ms from the servers, with 1 Gbit/s each, shaped per packet. Traffic
passes through tunnels with an MTU of 60,000, which take over a third of a busy server's CPU time. Hosts
took up to 40% of single servers' CPU time.

| Scenario | Measure | Result | Target | Met |
|---|---|---|---|---|
| `replay-storm`, one server restarted; all 20 | 30 million mutations committed | 9.0 s; 8.5 s | 30 s | yes |
| | Live p99, from 74–88 ms | 430 ms; 968 ms | 250 ms | **no** |
| | Expired leases | 0; 0 | 0 | yes |
| `hot-recall`, readers | Last of 200 waiters served | 1.47 s, 1.20 s | 1 s | **no** |
| `hot-recall --writers` | | 1.41 s, 1.44 s | 1 s | **no** |
| | Unrelated p99 in these four runs, from 81–119 ms | 86–136 ms | unchanged | nearly |
| `memory-pressure`, on one 8-vCPU machine | Peak resident size; 2,315 MiB without the limit | 219 MiB | 256 MiB | yes |
| | Time against the unlimited client; against the link | 0.96; 1.15 | 1.25 | yes |
| `fleet --rate 1200000`, 20 minutes | Mutations committed per second | 1.19 million | 1 million | yes |
| | Backlog of all clients, at each tenth | 4.5–4.6 million | bounded | yes |
| `fleet --duration 30s --outputs-per-save 128`, empty file system | 20 servers against 5 | 4.44 and 4.46 against 1.28 million/s: 3.5 | 3.2 | yes |
| Two servers killed in turn, in that 20-minute run | Longest stall of commits; of lease requests | 0.8 s; 1.5 s | 2 s | yes |
| A server killed at saturation, 4.2 million/s | | 5.0 s; 5.9 s | 2 s | **no** |
| `shared-directory` | p99 round trips of lookup, create or close | 3.4, 2.6 | 3 | in one run |
| `shared-parent` | Build time against separate parents | 0.98 | 1 | yes |
| `hot-file` | Most round trips of a write; with its close | 3.0, 2.7; 3.9, 3.8 | 4 | yes |
| | Reads of old content, of 10,000 | 0 | 0 | yes |
| `load-tree` | Load; read back; `fsck` | 47 s; 50 s; 6.5 s | | |
| | Largest resident size of a server, in all runs | 784 MiB | 1,280 MiB | yes |
| | From the start of a killed server, or of all, until every replica is healthy | 2.6 s; 3.4 s | 10 s | yes |
| `mass-deletion`, 10 million files in 23 s | Longest delay of a renewal, of a 20 s lease | 0.97 s | none | **no** |

The [promise checker](../tests/promises/README.md) ran on three more mounts during both storms and the
kill at saturation, and found no violation in 21,662 mutations.

![Latency of live commits through the replay storm](replay-storm.svg)

In the 20-minute run, 38% of the 1,433 million mutations were on temporary files, which folding cancels;
the others are 745,000 per second. The servers applied one object change per 4.0 mutations. The p99 was
21 ms for saves and 163 ms for live commits.

| Resource | Per committed mutation | Limit of this cluster | Measured |
|---|---|---|---|
| `fleet`, saturated: server CPU, all five replicas | 5.8 µs; 9.2 µs with the tunnels | 13.8; 8.7 million/s | 6.2 million/s between ramp-up and drain; 1.56 on 5 servers |
| The same at 1.19 million/s, with smaller batches | 15 µs; 27 µs | | |
| `fleet`: WAN | 40 bytes | 9.3 million/s | |
| `fleet`: disk writes, all five replicas | 570 bytes; 970 beside the loaded tree | | 175–250 MB/s per server |
| `replay-storm`: WAN | 72 bytes | 5.8 s | 8.5–9.0 s |
| `replay-storm`: server CPU | 7–10 µs | 3–4 s | |

The misses:

- The live p99 is that of the slowest shard. Through a storm the median stays at 83–90 ms. After a restart
  of all servers, the replay starts while clients are still reconnecting.
- A hot recall takes about 0.45 s to reach the holder and bring its epoch, 0.35 s to commit it, 0.35 s to
  apply it on the directory's shard, and 0.15 s to grant the leases. These steps do not overlap.
- In the kill at saturation, new leaders existed after 0.35 s. One of them had lost 40% of its CPU time to
  its host, which is the likely cause.
- Mass deletion also raises the live p99 to 1.0 s.
