# Where the time goes

The job unpacks Linux 6.1 (78,599 files, 1.3 GB), builds `tinyconfig` three times, lists the tree and removes it. Each phase ends with a flush. The cluster has the default
settings: five servers, three edges, 40 ms and 1 Gbit/s. No speed work followed this measurement.

**This is one client machine, not 600, and one run.** Everything ran at f8eff718 on one otherwise idle virtual machine with 32 Intel Xeon vCPUs, one disk and Linux 7.3.
The job and its mount had 16 vCPUs. No further machines were available. So half, 90% and all of the machines finish at the same time, and there is no tail to explain.

| Phase | Limit, s | ext4, s | epochfs, s | Over the limit | Job runs | `close`, edge on disk | `close`, other | Other calls | Flush | Sent, MB | `close` of a probe: median, 99%, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Unpack | 8.9 | 4.5 | 73.8 | 8.3 | 17% | 27% | 35% | 20% | 1% | 212 | 0.55, 56 |
| Configure | 6.4 | 6.4 | 8.5 | 1.3 | 87% | 1% | 2% | 10% | 1% | 0.2 | 1.0, 1.8 |
| Build | 19.4 | 19.4 | 29.9 | 1.5 | 95% | 0% | 1% | 2% | 2% | 6.4 | 1.2, 8.3 |
| No-op build | 1.2 | 1.2 | 1.9 | 1.6 | 81% | 0% | 0% | 16% | 3% | 0 | 1.2, 4.7 |
| Incremental build | 3.4 | 3.4 | 5.6 | 1.6 | 83% | 1% | 0% | 11% | 6% | 0.1 | 1.1, 9.5 |
| `find` | 0.3 | 0.3 | 1.5 | 4.6 | 62% | 0% | 0% | 34% | 3% | 0 | 1.1, 1.6 |
| Remove | 1.3 | 5.3 | 4.9 | 3.6 | 26% | 0% | 0% | 53% | 21% | 2.8 | 2.7, 5.0 |
| Total | 41 | 40.4 | 126.0 | 3.1 | | | | | | 222 | |

## Method

```sh
bench/time_breakdown.py --ext4
bench/time_breakdown.py
```

- **The limit** is the time on ext4 and one round trip of 40 ms for the flush. For the two phases that wait for ext4's disk, it has the job's CPU time instead: 2.1 s to unpack, 1.3 s to remove.
  `tar` closes one file at a time, and each `close` must be durable. So unpacking adds 78,599 times 0.086 ms, the median `fdatasync` of 16 KiB that overwrites a file on this disk. A real LAN would add its round trip.
- **The shares** count samples, 50 ms apart, of the job's processes. *Job runs* means that at least one was runnable, so it hides the waits of the other compilers. Otherwise
  the job was in a `close` while a thread of an edge waited for the disk, in a `close` while none did, or in another call.
- **Sending** needs 1.7 s of the link while unpacking, and overlaps the job.
- **The probe** creates, writes and closes a file of 4 KiB five times a second beside the job. It has 363 samples while unpacking and 147 in the build. The other phases have 7 to 42, so their 99% is the maximum.

## What stands in the way

Unpacking is 65 of the 85 s above the limit. It spends 62% of its time in `close`, 0.58 ms per file, which is about seven syncs of this disk. Less than half of that has an edge on the disk, which all
eight nodes share. The samples do not divide the rest. The mount used 176 s of CPU in that phase, including its busy polling; the servers used 70 s and the edges 44 s.

The build mostly computes. Its processes used 272 s of CPU instead of 218 s, and the mount took 41 s on the same vCPUs.

## More machines

A run with `--machines 10 --cpus 2` ended with `ENOSPC` while unpacking. Each local server gets a fifth of the free 54 GB, which is less than ten trees. It was not repeated with fewer,
so the distribution over machines is unmeasured.
