# Contended links and names

This design is commit c83450b, which was reverted for the [killed rename](#why-it-was-reverted). Branch `remote` has it with
two later fixes to the simulator.

## Problem

After [hot files](hot-files.md), `link` of one file took 96 round trips with 20 mounts, and a rename onto one
name 138. Each caller waited for all others to hold the exclusive leases in turn.

## Options

Only the last was built. The others were compared by reasoning.

| Option | Assessment |
|---|---|
| The coordinator locks the keys and runs the call | A name stays locked for about three commits, an estimated 5 to 10 ms. That allows 100 to 200 calls per second, and 20 mounts make up to 500. It is also a second write path, while the merging must stay for 0.1.0 mounts. |
| The shard of the directory runs the call after recalling everybody | General, and it can return `EEXIST`. But the caller's own leases on the source must be recalled too, and results must outlive sessions. |
| A rename that overlaps another counts as replaced at once, and becomes an unlink of its source | Small, but it takes 3 to 4 round trips. |
| The shard merges more kinds of pending mutation | Chosen. The client runs the checks once, and the order, permissions, space and repetition are those of an epoch. It covers only calls that cannot fail on the shard. |

- **A link cannot fail** while its caller leases another name of the file, so nobody can remove the last one.
  The hot state of a file now changes only while nobody holds its access key, which has the parents.
- **A replacing rename cannot fail** while the name exists and names no directory. The hot status of the
  directory guarantees that, so names cool with it. The replaced file is unknown until the shard applies the
  change, so it must be on that shard. Small files in a hot directory are therefore created there.
- The epoch itself lowers the leases on the moved file. The mount first fences the directory, because the
  kernel gives the target the timeout of the source.

## Measurements

The workloads of `bench/contended_calls.py` through real mounts, clang `-O1`, one run each. Cells are the median and
the p99 in units of 40 ms. The first two columns share one machine with 8 vCPUs and include the calls before the
hot state; the 20-mount `link`, `unlink`, `stat` and create predate hot names. The others use five servers and 20 client machines with 4 vCPUs each, and omit the first 2 s, in which the p99 of
a `link` or create is 8 to 12.

| Call | 2 mounts | 20 mounts | 20 machines | 200 mounts on 20 machines |
|---|---|---|---|---|
| `stat` | 1.08, 1.16 | 1.07, 1.19 | 1.28, 1.59 | 1.58, 2.12 |
| `utimensat` | 1.08, 1.20 | | 1.38, 1.66 | 1.45, 6.60 |
| `link` of one file | 1.16, 4.35 | 1.14, 9.06 | 1.36, 1.62 | 1.49, 2.22 |
| `unlink` of such a link | 1.10, 1.22 | 1.14, 1.29 | 1.35, 1.61 | 1.48, 2.20 |
| create, distinct names | 1.16, 4.51 | 1.18, 3.62 | 1.38, 1.64 | 1.55, 2.58 |
| `rename(2)` onto one name, three requests | 3.19, 13.5 | 3.41, 9.77 | 3.97, 4.59 | 198, 249 |

The last cell is a failure whose cause was not examined. A source on another shard cools the name, which may repeat.

| ccache | Result | Target |
|---|---|---|
| One hit, 16 mounts, before [shared trees](office-cut.md) made its entry changes wait for their commit | 23.9, 21.3, 23.5 round trips | 14 |
| With those and merged links, one run | 31.8 | |
| Also with names granted in bulk and returned when idle, one run | 28.4 | |
| With everything, alternating with the first row | 21.7, 22.3, 23.4 | |
| The same on 4 mounts | 19.0 | |
| 20 machines build Linux, g++ `-O2`, one run | 139 s on the machine that had copied the cache in, 183 to 205 s on the others; equal kernels | 150 s |

## Why it was reverted

In `simulate_mounts 20000012383`, a process is killed while its rename onto a hot name is pending. The call ends with
`EINTR`, another mount renames onto the name and returns, and then the first rename is applied and replaces that
file. An exclusive lease on the name prevents this, because its release follows the commit. A merged call needs either to
be uninterruptible, or to keep other writers out once it is cancelled.

By reasoning, a killed `utimensat` of a hot file can overwrite later times in the same way, also without this
design. A killed create cannot overtake a change to its name, which it leases, but can change the times of its hot directory late.

The simulator's checker also had two faults, which the branch fixes. It did not require a merged rename to be applied before
it returned. The office-cut test did not collect the shard's order of those renames, and so could reject a right answer.

## What failed

- **`link` returned `ENOENT`** in 30 of 400 new seeds of the kernel model, also for files that were not hot.
  The thread of an `unlink` decrements the kernel's link count when it runs, even after another reply has
  stored the new count. The commit makes replies wait for that thread, so its revert restored this fault. A thread outside the daemon's PID namespace cannot be awaited.
- **A link without a cached name cooled the file** at first, and the p99 was 140 round trips. The mount now asks for a
  name that its kernel knows.
- **Names did not become hot with 20 mounts** (median 72), because a client counted only a recall of its own lease
  as competition. The shard now reports other waiters.
- **Most directories of a ccache were not hot** in a trace of 12 mounts, since each had a visit only every few
  seconds. Hence the longer period for leaf directories. Its gain was not measured by itself.

## Checks

The simulator learns from the shard when it applies a rename onto a hot name, and applies it to the reference
model then. A lookup may return a file whose replacement had neither returned nor been seen when it started.
Of 1,500 seeds that are multiples of 3, 198 merged such renames. Of 800 seeds of the kernel model from 20,000,000,000 on, 476 did. The
promise checker has no activity that aims at hot links or hot names.

## What remains

1. Creating or removing one name, as a lock file does, still takes turns. The shard would have to return a
   result that survives the session.
2. `rename(2)` onto a hot name sends three requests, because the kernel repeats a lookup whose revalidation finds
   another inode. The second could reuse the first answer, given proof that both belong to one call.
3. A ccache hit makes four `stat` calls and two `utimensat` calls on its entries, and four entry changes for its
   statistics, which wait for their commit in a shared tree. Those ten are the floor. Lookups from a cold cache and the
   first writers of each of the 256 directories add the rest.
4. Speculative prefetch was the largest part of the participants' work in a profile of ccache hits. It keeps asking for
   directories whose names it cannot get.
