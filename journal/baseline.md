# The baseline

**The baseline is commit 237de29.** It is the first that can run the main job end to end: Linux is
unpacked and built in one mount at 40 ms, compared from a second, and cleaned. Earlier commits lack
the client or the FUSE adapter, or their command line does not start.

## Repeating it

```sh
git worktree add ../baseline 237de29 && ../baseline/scripts/build.sh
bench/suite.py build tree -v disk -v baseline=../baseline/build/epochfs -v epochfs
```

## Figures

Seconds, on an otherwise idle 32-vCPU AMD EPYC virtual machine with default settings: 40 ms, 1 Gbit/s,
five replicas, three edges, TLS and durable `close`. All nodes share one virtual disk. The baseline and
26b5309 ran alternately, each run after its own run on ext4.

| Step | ext4, beside the baseline | Baseline | ext4, beside 26b5309 | 26b5309 |
|---|---|---|---|---|
| Unpack and flush | 5.1, 4.7, 4.8 | 121.5, 125.0, 123.6 | 4.9, 5.1, 4.8 | 125.0, 121.3, 117.9 |
| Build, warm client | 26.1, 28.6, 27.4 | 37.0, 36.3, 35.5 | 26.8, 26.7, 26.2 | 33.2, 37.4, 35.0 |
| No-op build | 1.48, 1.62, 1.60 | 2.22, 2.20, 2.23 | 1.47, 1.40, 1.64 | 2.18, 2.12, 2.12 |
| One-file build | 4.71, 5.00, 4.80 | 6.94, 6.52, 6.51 | 5.20, 3.80, 4.68 | 6.89, 6.99, 6.94 |
| Build, cold client | 26.6, 27.7, 25.8 | 48.1, 49.2, 46.6 | 28.1, 23.6, 27.1 | 45.6, 50.0, 50.1 |
| `diff -r`, cold client | 2.4, 2.4, 2.2 | 39.7, 36.0, 36.7 | 2.5, 2.2, 2.2 | 37.2, 34.6, 36.2 |
| `make clean` | 0.88, 0.91, 0.87 | 1.09, 1.17, 1.35 | 1.12, 0.99, 0.96 | 1.13, 1.12, 1.14 |
| `rm -r` | 14.5, 14.7, 14.1 | 12.8, 12.5, 14.2 | 16.6, 15.3, 15.8 | 13.4, 12.8, 13.8 |

The baseline builds in 1.33 times ext4's time warm, and 1.81 times cold. Nothing between the two commits
changed this job by more than the range of its runs: the work in between was on correctness, and its
speed changes help other workloads.

## Where the gaps are

| Step | Limit | Gap |
|---|---|---|
| Warm build | An in-memory FUSE file system that sees `close` takes 1.19 times ext4's time ([kernel-performance.md](kernel-performance.md)) | Not broken down. Candidates are the saves on the critical path, and the lookups after each kernel timeout. |
| Unpack | 78,000 serial closes, each at least one 260 µs sync, plus about 25 s of FUSE requests | 1.5 ms per file against 0.9 ms for an isolated close. Probably the five servers, which write to the edges' disk. |
| Cold build | The warm build plus a few dozen round trips | 13 s, or about 300 round trips of waiting. Read-ahead follows the tree and not the build's order. |
