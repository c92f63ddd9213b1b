# Office cuts and shared objects

## Problem

A build in a cut office should pause and lose nothing. The promise check reported the opposite once in
about 150 judged cuts: 107 unsaved mutations of a new tree were discarded, with `EIO`. Nothing saved
was lost. An earlier report with the same symptom had been attributed to the prefetch, and 75fe154
fixed it only for directories that the session itself created.

## Cause

A `mkdir` in another session's directory did not ask for edge backing, and a contended or hot
directory never got it, so that a cut office cannot block a shared parent. Such a mutation was safe
only once it is committed, 10 ms and a round trip later. If the cut comes first and another office
then needs the parent, the shard revokes the lease. Recovery rejects that epoch and all after it.

A simulated cluster with two sites reproduced it every time:

| Steps | Result |
|---|---|
| Site 1 creates `/builds`. Site 0 creates `/builds/b`, is cut at once, and creates a file in it. Site 1 calls `stat` on `/builds`. The cut ends after 60 s. | Discarded: `no exclusive lease on position=1` |
| The same, with 100 ms before the cut | Nothing lost |
| The same, without the `stat` | Nothing lost |

The same held for every mutation that was not edge-backed: an append to a shared log, a `rename` into
a shared cache, even the destruction of a closed orphan.

## Options

| Option | Cost |
|---|---|
| Edge-back the parent's status | A cut office blocks every path walk through the parent. |
| Edge-back only the name, and let recovery merge it as for a [hot directory](hot-directories.md) | This looked best at first. But a `stat` of the parent must see the `mkdir` once it has returned, so it would wait for the cut office. It does not cover files. |
| Return after the commit | Another thread's later mutations are still behind the rejected epoch. |
| The same, and hold all other mutations meanwhile | Each contended call stalls the whole mount for a round trip. |
| The same, and give the edges an empty epoch in its place | Chosen. Recovery needs no change. Calls on the changed keys wait, so that nothing depends on the dropped epoch. |

Only the last was built. It also removed a cost: a `close` no longer waits for another thread's contended
mutation.

**Exactly once.** The committed sequence passes the mutation whether the real epoch or the empty one was
committed. The coordinator therefore records `expiry_sequence`, the watermark at which it stopped taking
the client's batches. If the servers have forgotten the session, or rejected the epoch, the call fails
with `EIO` like any discard.

**Returning the result.** An operation is an attempt that restarts until it completes, and its
permission checks and lookups precede the mutation. After the commit they would see the new state, or
need leases that are gone. The leases that the attempt named are exactly the records that it read, so
those are copied before the mutation, and the last attempt runs against the copies (`MutationReplay`).
The ordinary path records nothing. A recall delays its kernel invalidation until after that reply,
because the reply would otherwise cache a name whose lease is released.

That attempt must skip every check whose input is not among the copies. It first repeated the check for a
lost lock, and so returned `EIO` for a committed append whose reply the cut had dropped.

## Which directories are shared

One flushed file in `/builds` gave its writer the parent edge-backed, and its cut then blocked every
sibling tree for the whole cut.

| Sign that another session writes beneath a directory | Result |
|---|---|
| It holds a pin | Rejected by reasoning. A prefetch pins directories that are never written, a pin lasts as long as its session is active anywhere, and the creator's own lease drops to shared at the first lookup. |
| It holds a subdirectory exclusively | Rejected by reasoning. Subdirectories lie on other shards. |
| It says so when it releases the directory | Chosen. Every path walk leases the status, so the writer is recalled before the other session's change anyway. |

The first version made handovers slow. Real mounts at 40 ms, one run each, load average 36 to 50:

| | Before | First version | Final |
|---|---|---|---|
| `rm -rf` of another mount's new tree, 300 of its 1,200 files at the top | 1.3 s | 16.7 s | 1.3 s |
| 200 files beside an empty directory that another mount has just made | 0.6 s | 9.7 s | 0.6 s |
| Read in a sibling tree during a cut, lease 5 s | blocked for the whole cut | 6.6 s | see below |

For the first row, the writer withdraws its report once others recall its finished work, by the rule that
the [prefetch](prefetch.md) uses, and the other session asks for edge backing again after 0.5 s instead
of 3 s. For the second, creating an empty directory no longer counts as a change within it.

The read in the third row waited for the expiry of the cut session, and took 11.1 s once sessions were
given time to reconnect. A session now lowers an idle lease on a shared directory within 1 s, so only a cut
within that second delays readers. Writers of the directory still wait for the expiry.

## A file with one writer

One reader was enough to make a file contended, and each write then took a round trip. The
`memory-pressure` scenario has a reader that polls three files every 2 s. It took 27 s on 0.1.0, and
was stopped after 150 s with pending mutations. A profile showed idle threads.

| Option | Assessment |
|---|---|
| Count only conflicts between writers | Not built. One edit of a header that every office reads would be edge-backed. |
| Edge-back it after some commits without a recall | Not built. A reader that polls faster keeps the writer slow. |
| Edge-back it once one session has made its last 16 commits | Chosen. The scenario takes 21 s. |

A cut of the writer's office then blocks the readers of that file, as for any file that only this office
has changed. One commit by another session restarts the count. Directories are excluded, because
every path walk needs them.

## Checks

`tests/client/office_cut_test.cpp` cuts the office at 14 instants of a `mkdir`, an append and a `rename`.
`tests/simulation/office_cut_test.cpp` runs the random workload with office cuts as the only fault, and
permits no loss. In its 104 seeds 18 pending calls were repeated, and 13 learned of their commit only
from the ended session. The history checker first took a committed call that was repeated for a cancelled
one. It now rejects that, and catches a client that ignores `expiry_sequence`.

## Cost against 0.1.0

Real mounts at 100 ms, one run each, load average 38 to 63. The tree has 180 files in 7 directories.

| Workload | 0.1.0 | Now |
|---|---|---|
| `tar x`, `cp -a`, a build of copies and renames, and `rm -rf` in the mount's own tree | 0.9 s | 0.9 s |
| The same in another mount's idle tree | 4.3 s | 4.2 s |
| The same in the root, which an idle mount has listed | 1.8 s | 1.3 s |
| The same without edges | 41.4 s | 41.3 s |
| One `mkdir` in each of 24 directories of an idle mount | 2.7 s | 5.1 s |
| The same, and a file in each new directory | 5.4 s | 5.3 s |
| `rm -rf` of a directory's contents after another mount has listed it between four steps | 2.0 s | 10.9 s |

Both slower rows keep a cut office from blocking a directory that others only read, and 0.1.0 could lose
these changes. Edge backing would remove the wait, but a cut would then block every path beneath that
directory, which may be the root.

## Shared trees

With a common ccache directory the other office still stalled for the whole cut. Most of its 256 leaf
directories had one writer so far, and each `stats` file and `stats.lock` link belonged to its creator. No rule
about single objects can tell those from private trees beneath `/builds`.

| Option | Assessment |
|---|---|
| Give up edge backing a second after the last change | Not built. Some directories are always within that second, and the other office reaches one after a few compilations. |
| A directory inherits the shared state of its parent until it has had N changes | Not built. Every new tree beneath `/builds` would pay N round trips, and N must exceed several ccache visits of 7 to 14 changes. |
| N grows with the number of objects on which the session has recently met other writers | Chosen. That number is 1 for `/builds` and many for ccache. Only the client knows the ancestors, which lie on several shards. |

This rule replaced three from the sections above: contended objects, the 16 commits of a sole writer, and the
single `mkdir`. The report of a writer beneath a directory stays, because no client can observe that.

A separate request to give up a new link or a renamed file would leave it edge-backed for about two round trips,
in which some job nearly always is. The flag therefore travels in the change. A sweep lowers what the session
acquired before its first conflicts.

Real mounts at 40 ms with a lease of 20 s, 8 vCPUs, clang `-O1`, three runs of 741505c and of fc365a8. The two
ccache clusters ran at the same time, and the other rows alternately. The builds differ in other commits too.

| | Before | After |
|---|---|---|
| Six mounts with a cold ccache directory, cut of 60 s: longest gap between two outputs of a mount in the other office | 33–61 s | 24–27 s |
| Outputs of such a mount in 78 s | 11–20 | 44–55 |
| A new tree of 400 files, in a root that another mount has changed | 0.7–1.5 s | 0.9–1.7 s |
| `rm -rf` of another mount's 1,200 new files | 1.2–1.3 s | 1.2 s |
| One `mkdir` in each of 24 directories of an idle mount | 5.6–5.8 s | 1.7–1.9 s |

The sessions expire after 25 s. No build failed. In one separate run, a ccache hit on 16 mounts rose from 23 to 32
round trips, because changes that were edge-backed now wait for their commit.

`tests/client/shared_tree_test.cpp` repeats the calls of a ccache miss in the simulator. Four versions failed:

- Recalls that arrived between two changes counted as one conflict and marked only the first directory. A mount
  that had filled the cache alone kept the others.
- Changes beneath a directory count for its run, so one busy subtree made `/builds` private again at once. Two
  conflicts on a directory itself now outweigh any run.
- Another writer's change that was too old to be a new conflict did not end the run, which reached 64 over several
  visits in 1 of 24 seeds.
- In 1 of 120 runs, a request in flight got a `stats` file edge-backed again after that commit. The client ignored the
  grant, so the sweep did not find the lease. It now lowers such ranges too.

## What remains

- A directory that only the cut office has changed, 64 times, is private even within a ccache directory. So is all
  that a mount wrote before it saw three conflicts, if it has been idle since.
- A file that is created under its final name, such as `CACHEDIR.TAG`, is edge-backed until the sweep or a reader
  takes it. So is a shared object that a prefetch for a private tree has included, and for good one that
  the cache has evicted meanwhile.
- A directory that another session changed before this one's last conflict counts as private, unless that session
  still writes beneath it.
- The write-back of a shared mapping of a contended file can still be discarded, with the epochs after it.
  None of those is saved. Making it pending would cost a round trip per page and would not avoid `EIO`:
  repeated in the next session, the page would overwrite what other offices have written since.
