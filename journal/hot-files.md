# Hot files, and changes on the servers

## Problem

Each hit in a ccache directory sets the times of two files. That needed the status exclusively, so it
recalled every reader, and the callers took turns. With 20 mounts on one file, a `utimensat` took about
70 round trips. In a [hot directory](hot-directories.md) a create took one round trip for its lookup and
two for itself, and two writers never made a directory hot.

## Options

The first two were compared by reasoning only.

| Option | Assessment |
|---|---|
| The coordinator runs the call: it locks the keys in key order, builds the change with the client's code, and commits it outside the session's sequence | The general solution, and the only one here for one contended name or link count. Not built; see below. |
| The client sends the change without leases, and validation takes the locks | A batch that waits for a recall blocks its session's later batches, which another session's recall may need. Two sessions deadlock. |
| The shard merges changes that commute, under a shared lease, as for a hot directory | Chosen. It needs no lock. A pending mutation is already ordered behind the session's epochs, validated, kept out of the edge log and applied once across sessions. |

The first option alone would not give one round trip either: the status key covers the data, so a call
that locks it must recall the readers. The shared lease on a hot file therefore stops covering the times.

- The change says for each time whether it is kept, given or current. The cached value of a kept time
  may be outdated. A current time is the shard's new change time, so it never decreases.
- Readers hold the same lease as writers, so validation always requires write permission. Comparing
  the times with the stored ones is not enough: another change can be applied after the validation.
- A 0.1.0 mount would use a snapshot of a file for a second without any lease. Its request ends the
  hot state for 10 s instead.

## Measurements

`bench/contended_calls.py` on one machine with 8 vCPUs: real mounts at 40 ms, clang `-O1`, 10 s for each
workload, three runs of each build alternately. Each run starts on objects that are not hot. Both builds
read a status without taking its lease. The ranges cover the three runs.

| Call | Mounts | Before: calls | median | p99 | After: calls | median | p99 |
|---|---|---|---|---|---|---|---|
| `utimensat` | 20 | 85–248 | 0–71 | 75–100 | 3,475–4,294 | 1.14–1.36 | 1.4–2.4 |
| `utimensat` | 2 | 93–211 | 0–4.5 | 17–32 | 424–589 | 1.08–1.13 | 1.4–1.6 |
| create | 20 | 587–610 | 2.3–2.5 | 3.5–3.6 | 671–852 | 1.20–1.54 | 3.5–8.2 |
| rename | 20 | | 2.4–2.5 | 2.8–3.1 | | 1.20–1.52 | 1.4–2.3 |
| unlink | 20 | | 1.20–1.28 | 1.6–2.0 | | 1.18–1.50 | 1.4–2.4 |
| create | 2 | 35–172 | 0–3.3 | 9–23 | 82–255 | 0–1.20 | 2.1–5.4 |
| rename | 2 | | 0–3.3 | 11–51 | | 0–1.21 | 2.2–7.1 |
| unlink | 2 | | 0–1.3 | 9–13 | | 0–1.18 | 1.5–4.6 |

A median of 0 means that one mount made most calls locally before the first recall. The names of
different mounts differ. With 20 mounts the directory is hot in both builds, so those rows show the
exclusive lease on a looked-up absent name by itself. The p99 of its create became worse in two runs.
Each mount's first create, which waits for the hot state, is over 2% of the samples, but the cause was
not examined.

One ccache hit on 16 mounts, 16 hits each from cold caches, took 24.9 to 30.6 round trips before and
22.4 to 23.9 after, with the child prefetch below. The target is 14. `strace` on 12 mounts and a busy
machine, before that prefetch, attributed 28 round trips thus:

| Calls | Round trips per hit |
|---|---|
| The first `stat` of the two files, with its path walk | 10.8 |
| Their second `stat` | 2.2 |
| Their `utimensat` | 3.9 |
| The statistics: `mkdir`, lock, read and replacement | 8.5 |

## What failed

- **The reply was cacheable.** `MutationReplay` dropped `is_status_leased`, so the kernel could have kept the
  writer's outdated times. 79 of 1,000 simulation seeds failed.
- **Two writers did not make a file hot.** A request counted only if another session held the status. But
  a writer's next request follows its release at once, and arrives before the other's grant.
- **A `stat` saw half of a rename** between hot directories on two shards, while one part was still in the
  outbox. No exclusive lease hides a hot status. The validation now stores a record, for which later reads wait.
- **Adding the child's subtree to each lookup in a hot directory** was meant to shorten the first `stat`.
  A hit took 23.2, 22.3 and 34.0 round trips with it, and 23.6, 22.9 and 23.5 without. It was removed.

## Checks

A quarter of the simulation's seeds now also use one shared file. Of 6,000 seeds, 559 merged changes to a
hot file, without a violation. The reference model permits a read to miss only an update that had not
returned when it started. Seeds of the kernel model from 4,000,000,000 on add `utimensat`: 3,100 of
5,000 merged changes, and all passed. That model checks sizes and data, but not those times.

That reference model was weaker than its predecessor. It skipped the times of a snapshot beside any
concurrent change of the same size, checked each merged time by itself, and never compared two reads.
`StatusHistory` replaced it: the version in a status names its last change, and the reads must be
linearizable. Planted faults failed this many of 700 seeds:

| Fault | Before | After |
|---|---|---|
| A barrier answers a request that arrived after its recall | 1 | 1 |
| A snapshot answers a call that started after its request | 2 | 3 |
| A merge writes the cached value of a kept time | 24 | 25 |
| The change time in a snapshot varies by up to 6 ns | 18 | 47 |

## What remains

[Contended links and names](hot-names.md) tried another design for these.

One run each, after the change:

| Median round trips | 2 mounts | 20 mounts |
|---|---|---|
| `link` of one file | 5.7 | 96 |
| `rename` onto one name | 8.0 | 138 |

A link or unlink of a hot file also ends its hot state. These need the first option:

1. Move the checks and effects of `namespace_calls.cpp` and `Mutation` behind an interface in `src/model`.
2. Give the locks a holder other than the session, whose own leases must be recalled too.
3. Number the calls, store each result with the commit and in the session's outcome, and key the outbox
   and the shards' watermarks by that number as well as by sequence.
4. Let the history checker take the order of such calls from the servers.

Each such call would still recall the mounts that have just looked up the name, so it takes two round
trips unless lookups of a contended name are not leased.

Arbitration inside an office would turn the round trips above into LAN ones only for objects that no other
office uses. The entries of a company-wide ccache directory are not such objects; with one directory per
office, a hit would cost about 14 LAN round trips, a few milliseconds. This is an estimate.
