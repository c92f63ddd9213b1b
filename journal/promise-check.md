# The independent check of the promises

## Problem

The simulation runs the protocol code without the kernel, and its reference model was written with
knowledge of the implementation. This check was written from the design and the documents alone.
It uses real mounts, system calls and the `epochfs` command. `tests/promises/README.md` has the method.

## What is promised, and what checks it

| Promise | Check |
|---|---|
| P1: `close`, `fsync`, `fdatasync`, directory `fsync`, `O_SYNC`, `sync` and `syncfs` save all earlier mutations of the mount | Final state and later reads, per method and across threads. One scripted mount loss per method. |
| P1 through any restarts, and a minority of empty, old or corrupt disks of servers and edges | The same, and an audit of the remaining trees after a restart of everything |
| `SIGTERM` flushes | No loss in a generation that it ended |
| P2: epochs whole and in order, across shards, through kernel caches, after a crash | Every read matches a prefix that never shrinks. The final state is one prefix, also across threads. |
| Rules 1, 2, 3 and 7 | Follow from the prefix check of entries, link counts and data, and from `fsck` |
| P3, and rules 4, 5 and 6 | An unprivileged reader against `chmod`, `chown`, ACLs, ancestors and moves, in both directions |
| P4: access recalls, failed lookups and listings included; a paused mount serves nothing stale | A read includes every earlier mutation that survives |
| P4: a loss gives `EIO` until `recover`, which reports it; no error without a loss | Calls after each failure, and the report |
| An office cut loses nothing | No loss in a tree that no other mount names, with edges |
| P5: `ENOSPC` only up front; deletion works when full; 80% is usable | Writers fill a small file system. No epoch is ever rejected. The usage after `ENOSPC` must be 80% unless a deletion or fault interferes. |
| `fsck` is clean; no node crashes; everything resumes | At the end of each run, and after each fault |
| Not checked here | Shared mappings, locks, `link` as a change of access, credentials, the memory limit, eviction, a full real disk, and the listed paths of a discard. Progress elsewhere during an office cut has only a scripted test. |

## Options

| Option | Outcome |
|---|---|
| A general linearizability search over all calls | Not built. It is exponential, and a discard is not linearizable. |
| Each thread owns its keys and records its effects | Chosen. The check is one greedy pass. Threads still share directories, blocks and an appended file. |
| Faults at random times only | Five mount kills with edges lost nothing, so they proved little. The injector now waits for unsaved mutations, and some streams save rarely. |
| Power loss at random times, to test the edges' sync | Too few hits on data that only the edges hold. A directed run does it: 200 files are closed, the mount is killed, and all edges lose power. |

## Runs

Local clusters have 5 servers, 2 sites, 3 mounts, a 10 ms round trip and a 3 s lease. The first
machine was shared with builds. *Faults* counts each affected node. *Losses* are generations that
lost an unsaved suffix, as they may.

| Run | Code | Minutes | Faults | Mutations | Saves | Values read | Unprivileged opens | Losses | Findings |
|---|---|---|---|---|---|---|---|---|---|
| Edges, 48 MiB | e3bbdc2 | 19 | 378 | 75,140 | 3,873 | 336,703 | 36,834 | 20 | 2, 7 |
| No edges | e3bbdc2 | 25 | 414 | 87,906 | 5,749 | 415,439 | 42,384 | 53 | 2, 7 |
| 8 clusters | cfc04c5 | 103 | 2,063 | 375,158 | 22,917 | 1,732,466 | 184,414 | 148 | 3, 4, 6, 7 |
| Edges, 48 MiB | cfc04c5 | 45 | 901 | 116,557 | 6,238 | 1,308,361 | 76,847 | 26 | 4 |
| No edges, stopped before its final audit | 60d8912 | 26 | 456 | 81,791 | 5,105 | 510,292 | 46,948 | 52 | none |
| 8 clusters | 60d8912 | 133 | 2,638 | 493,274 | 30,563 | 2,221,175 | 236,119 | 191 | 5 |
| **13 clusters, after the last fixes** | 3033da3 | 123 | 2,476 | 450,455 | 26,986 | 2,016,447 | 217,471 | 180 | none |
| 11 machines | e3bbdc2 | 17 | | 36,850 | 2,629 | 244,973 | 27,647 | 5 | none |
| 11 machines | 60d8912 | 8 | | 19,616 | 1,472 | 127,758 | 15,072 | 3 | none |

No single run lasted an hour: finding 7 ended both that were meant to. The rows of several clusters
are sums, of runs with and without edges and a small capacity. Builds named e3bbdc2 and cfc04c5 also
had uncommitted fixes, including that of finding 1.

In the last run each way of saving was the last save before a loss 18 to 33 times. Of 323 fills, 322
reached 80% of the capacity, and one stopped below 70%, with other writers and faults active. Of 61
discards, the first error was `EIO` in 59. The others gave `ENOENT` and `ESTALE`, presumably from the
lookup of a discarded name; the check accepted that, and all further calls gave `EIO`. Such
lookups now give `EIO` too ([discard-errors.md](discard-errors.md)).

The 11 machines were 5 servers, 3 edges and 3 mounts, 30 and 40 ms apart, with a 5 s lease and an
assumed clock error of 100 ms. They had two-way and one-way partitions, power loss of single servers,
all servers and all edges, paused and lost mounts and, in the first run, wiped disks and clock steps
of an hour. In the directed run, all 200 files that only the edges held survived twice, once with a
power loss of all servers too. With the edges' `fdatasync` disabled, none did.

The short version passed five times on machines with 2 cores, in 89 to 103 s.

## Findings

No run lost a saved mutation, and no `fsck` found a defect. The wrong answers, 2 to 4, all came
from the kernel interface, which the simulation cannot see, and needed no fault.

| | Finding | Cause | State |
|---|---|---|---|
| 1 | `fsck` always failed | A node gave Raft the plain store, not the one that sees check markers | Fixed |
| 2 | `ESTALE` for a directory that another mount had moved | The kernel cannot move the old dentry while a blocked rename holds its lock | Fixed, cc2594d |
| 3 | **P3:** an unprivileged `open` succeeded after `chown` and read the later secret; 20 of 177 files in a directed run | The kernel ignores the attributes in a reply that an invalidation overtook, and checks the old ones | Fixed, 60d8912: 0 of 178. `access` and `chdir` keep a short window. |
| 4 | **P2:** a read that raced with a truncation returned zeros, and one missed a completed extension | The same, for the size | Fixed, 60d8912 |
| 5 | An office cut discarded 240 unsaved mutations, with `EIO`, in a tree that no other mount named | Inferred: another mount's `rm -rf` in sibling directories widened its prefetch to their parent and recalled the tree, whose leases were then not edge-backed. The needless recalls reproduce: 5 of 270 writes waited for the WAN. | Seen once. `mkdir` and `rmdir` took the recalled directories back without backing, which 75fe154 changes; the long runs were not repeated after it. Holders now decline such recalls ([prefetch.md](prefetch.md)). |
| 6 | `ESTALE` from an open file without a name, after an expiry that lost nothing | The orphan ends with the session | Documented |
| 7 | A corrupt table block aborts the whole server when it is read | Intended; the next start rebuilds the replica | Documented; needs a service manager |
| 8 | The guarantees said that a cut office loses nothing | Untrue without edges, and in contended trees | Corrected, 834d64e |
| 9 | Edges that kept the disks of an earlier file system refused the new sessions, and the mounts logged no reason | Session ids repeated; only the loss of a connection was logged | Fixed, fd3695a; not rerun |

## Changes to the check after a failure

A model that did not write them reviewed and accepted all four.

- Finding 6: `ESTALE` is accepted in a sequence of reads that lasted at least the minimum lease.
- Finding 7: the one server that gets corruption is restarted after exactly that abort.
- A bug of the check: it waited for every thread of a paused mount to stop, but one may be blocked on
  that mount. This hung 14 runs. The table omits them and the 5 runs beside them that passed. Up to
  the hang their histories showed nothing else, apart from the next item.
- A bug of the check: observers could start before the tree existed, and reported `ENOENT`.

## Planted bugs

Each ran for one round of faults. The unit tests also give each check a scripted bad history.

| Bug | Caught as |
|---|---|
| A save returns at once | P1, 51 times |
| A release does not wait for the flush | `EIO` while the tree was being set up |
| A recall leaves the kernel's cache | Stale reads under P1, P2 and P4, 256 times |
| An epoch omits a change to mode 0600 | P3, 545 times, and rejected epochs |
| An epoch omits some writes | P1 and P2, 101 times |
| Large writes are not charged | P5: rejected epochs, 18 times |
| A discard is not reported | P2: the final state is no prefix, 6 times |

## Second round: membership, hot directories and the faster mount

The check now also requires `EIO` as the only error after a discard and 80% usage at `ENOSPC`, changes the
membership just before faults, and tolerates no exit of a server. Each cluster had its own 4-vCPU machine.

| Run | Code | Minutes | Faults | Membership changes | Mutations | Saves | Values read | Losses | Findings |
|---|---|---|---|---|---|---|---|---|---|
| Edges | 6a909c1 | 60 | 1,289 | | 246,537 | 15,461 | 1,035,854 | 71 | none |
| No edges, 48 MiB | 6a909c1 | 60 | 1,156 | | 275,149 | 13,374 | 1,081,611 | 153 | check bug A |
| 35 runs on the newest code | up to 9a0cb55 | 269 | 6,316 | 255 | 2,262,911 | 122,411 | 5,178,021 | 712 | 10, 11, check bug B |
| Edges, spares | 27e4755 | 41 of 60 | 1,126 | 103 | 372,014 | 21,847 | 749,666 | 68 | 12 |
| No edges, 48 MiB | 27e4755 | 2 of 60 | 34 | | 21,586 | 1,137 | 217,193 | 5 | 12 |
| **Four final runs** | 510ca88 | 120 | 2,808 | 92 | 1,077,550 | 57,712 | 2,394,946 | 357 | none |
| 11 machines | 943cc8a | 9 | | | 58,053 | 3,263 | 144,240 | 2 | none |
| 11 machines: mounts lost, then all edges lose power | a68fa14 | 5 | | | 37,905 | 2,212 | 78,012 | 7 | none |
| **11 machines** | 510ca88 | 11 | | | 90,145 | 4,858 | 177,137 | 4 | none |

No full hour has passed on the final code. The simulation ran 81,000 seeds on 510ca88 and 57,000 on
65b9888 without a failure, and 41,000 on earlier commits with findings 13 and 14.

| | Finding | Cause | State |
|---|---|---|---|
| 10 | `ESTALE` from `open` of a moved directory, without a fault | As finding 2, while a rename on the same mount waited for the lookup | Fixed, 73fd3d7: 0 of 12,000 opens in a directed run. If the directory is still open on that mount, 12 of 1,700 fail; documented. |
| 11 | An office cut discarded 107 unsaved mutations of a new tree | Its `mkdir` used a lease on the parent that was not edge-backed | Pending mutations: [office-cut.md](office-cut.md) |
| 12 | **A mount's daemon survived `SIGKILL`**, and its callers hung until `cluster down`; 2 of about 1,200 kills | Both kernel logs show a `fuse-invalidate` thread in `statx`, waiting for a page lock in `invalidate_inode_pages2_range`. That is `request_attributes`, from 9efc44d. Inferred: a queued READ holds the page, and the thread's own clone of `/dev/fuse` keeps the connection from being aborted. | The `statx` now runs on a thread that holds no FUSE descriptor. The hang was never reproduced on purpose, so **the fix is unconfirmed** and has no test. A page invalidation has to hold a descriptor, and could hang in the same way; that has not been seen. |
| 13 | Seed 1301634: replicas disagree | A drained server had briefly been a target, and never erased that replica. The voters agreed. | Fixed, 320e9bf |
| 14 | Two seeds: a shard could not be checked. Two others: an expiry without a fault. | Inferred: its replicas had moved. The check took a session's move for an expiry. | The first two pass since 7736943; the check is corrected in f861200. |

The two open questions of the first round are answered. Every error after a discard was `EIO` once
lookups report it (289f869). The early `ENOSPC` was a race in the measurement: in all four low samples of
the one-hour run, another thread had deleted 14 to 21 files of 1 MiB between the error and `statfs`.

Two reports were bugs of the check. A model that did not write the fixes accepted B, and was asked to review A.

- A: the model kept the name of a create that had failed with `ENOSPC`, so a correct listing looked like
  a loss. With that name removed, the recorded hour has no violation.
- B: a tree's deletion was recorded as an instant, so the new capacity check judged a usage that a running
  deletion had lowered.

## Third round: mappings, locks, credentials, hard links and a contended directory

The first two rounds passed while shared mappings broke four promises, because no load mapped a file
and no two mounts changed the same page. This round adds those loads.

| Promise | Source | Check |
|---|---|---|
| `msync`, `fsync` and `close` save a store | P1 | Three more save methods of the streams |
| A write-back undoes no other mount's change | P1, P4 | Single-writer integers in one page |
| A write-back restores no erased secret | P3 | One mount keeps the page dirty, another erases and loosens |
| A store without space is refused | P5 | Stores to holes after `ENOSPC` |
| Locks exclude other mounts, and their loss is an error | Lock design | Four counters, and the intervals of their holders |
| A directory's times and link count do not lag | P2 | Bounds from each mount's own changes |
| A mount gets no more than its credential | Security | 18 forbidden calls and the streams' secrets, as root on a fourth mount |
| `link` counts as tightening and loosening; all names agree | Rules 3 and 6 | Two more guards of a secret; audits through each name |
| Still not checked | | Shared and byte-range locks, the memory limit, eviction, a full real disk, a client that skips its own checks |

### Options

| Option | Outcome |
|---|---|
| Run the new loads beside the streams | Not built. Their saves would shorten the streams' unsaved suffixes, and a discard of only their mutations would break "no error if nothing was lost". |
| Run them between generations, in windows of the wall clock | Chosen. No message between mounts is needed. The streams lose up to 5 s of every 12. |
| Store directly in the streams' threads | Not built. `SIGBUS` would end the writer. They store with read(2) from a pipe, which takes the same page fault and returns `EFAULT`. The phases use a process per load and real stores. |
| Draw old disks at random only | They were in all earlier runs, but the other servers always returned within 15 s, so the timeout that loses data never expired. `old_disk_outage` aims at it. |

The new episodes and the fourth mount change which faults a seed draws. No limit of an older check changed.

### Violations of 0.1.0 (d5e000e)

Each run lasted 100 to 160 s on a shared machine, without sync(2). Runs A to C omitted `old_disk_outage`.

| Check | A: edges | B: no edges, 32 MiB | C: as A, longer |
|---|---|---|---|
| A mapping undoes another mount's saved write | 86 | 59 | 151 |
| A read misses a saved store to a contended page | 128 | 50 | 162 |
| A read misses an earlier store or write that was saved later | 5 | 5 | 14 |
| A mapping restores an erased secret | 11 | 7 | 4 |
| A store is accepted and its save fails with `ENOSPC` | | 8 of 8 | |
| A mapped counter loses an increment | 2 | 0 | 3 |
| A written counter loses an increment | 0 | 0 | 2 |
| A process writes after it lost its lock | 1 of 1 | 1 of 1 | no case |
| A directory's link count lags | 93 | 100 | 197 |
| Its times miss a change | 16 | 14 | 89 |
| Its times change without a change | 40 | 51 | 115 |

The counts are wrong reads, so one lost write counts many times. In both lost increments of a written
counter, the `pwrite` began just before the mount was paused, and succeeded although another mount had
taken the lock meanwhile. Inferred: it was waiting for its lease, and was applied in the next session.

One `old_disk_outage` alone lost saved data (1,557 stale reads), and the intact replicas halted. As a
control, two runs of 4 minutes shortened its outage to 7 s, below the timeout of 0.1.0. Their seven
episodes recovered, and `fsck` was clean. They violated the checks above and one more: after a discard, an
`fsync` gave the `ENOSPC` of an earlier failed write-back instead of `EIO`.

Restricted credentials, hard links, uncontended stores and exclusion without an expiry had no violation.
As a control, three recorders ran for 40 s in one ext4 directory, without the restricted client: no
check reported a violation.

### A wrong guess in the check

Run A also reported a `syncfs` that failed with `EIO` although nothing had been discarded. It was that
mount's first `syncfs` since an expiry 10 s earlier had failed the write-back of a mapped counter. Linux
keeps such an error for the next `syncfs`, and for the next `fsync` of the file, on any file system. The
writer now consumes both after a recovery. Run C repeats A's seed with that change.

## One-hour runs of 0.2.0

Each row is four local clusters: with and without edges, with a capacity of 48 MiB, and with membership
changes. Both builds precede 90f4f02.

| Read-write descriptors | Mutations | Faults | Clean runs | Unexpected errors | Discarded mapped stores |
|---|---|---|---|---|---|
| Direct (ddd4aa3) | 1,305,876 | 3,885 | 1 of 4 | 9 | 2 |
| Cached (the code of 56eb10b) | 1,433,898 | 3,987 | 1 of 4 | 3 | 1 |

No other check reported a violation. The next section explains both kinds.

On 11 machines, 11 minutes with partitions, power loss, an old disk and lost mounts gave no violation in
47,162 mutations.

## The two violations of those runs

Both need an expiry during the phase with mappings, which the random faults seldom hit. A directed run
used only that phase, in 5 s of every 6, and only pauses and cuts beyond the lease. It gave up to nine
cases in 8 minutes.

| Violation | Cause | Change |
|---|---|---|
| `ESTALE` | A process had another mount's secret open when its session expired. The owner unlinked it, and the shard destroyed the orphan. The guarantees allow that, so the check was wrong. | The check accepts it only with proof; see below. |
| Stores "could not be written back" | The session expired with a dirty page and no unsaved epoch. The discard was right, but its report named no cause, read "0 epochs (mutations 0 to 0 of session 0)", and raised no alert. | The report names the end of the session or the error of the write-back, and the metrics count it. The check is unchanged. |

The histories of the one-hour runs were not examined again. These causes are those of the reproductions.

| Proof for `ESTALE` | Outcome |
|---|---|
| A fault overlaps the phase | Not built. It would accept the error for any file. |
| The session ids before and after each phase | Not built. A status query before each phase would change the timing of the load. |
| The inode from `fstat` | Not built. It sends a request, and can itself fail. |
| The inode from `/proc/self/fdinfo` at each open and unlink, and the session's age after a failure | Chosen. Each proof explains one error of one process. |

A wrong guess: the first fix named the expiry only once the kernel's caches had learned of it. After
write-backs of a lost lock's holder began to be reported, a run directed at the lock phase failed 9 times
in 400 s. A held write-back is retried, and refused, before that notice. The client now names the
expiry for any loss between two sessions.

Thirty-two runs of 8 minutes, each on 4 cores, then had no violation in 1,268,560 mutations. Eight preceded
the change to lost locks. Twelve were directed, and gave 35 proven cases of `ESTALE`.

A comparison of the guarantees with the tests found no test of the limits on hard links, symlink targets
and offsets on a real mount. `test_size_limits.py` now has them.

## Shared and byte-range locks

Two more loads take shared and exclusive locks at random: `flock` on one counter, and `fcntl` on ranges
of four counters in one page. A lock is recorded once for each counter in its range, so the checks of
whole-file locks apply to each counter. Upgrades and partial unlocks are not covered.

| Local run | Shared holders judged | Shared holder overtaken | Exclusive holder overtaken | Write after a lost lock | Wrong counter value |
|---|---|---|---|---|---|
| d5019f2, all kinds of faults, 150 s | 194 | 0 | 0 | 0 | 0 |
| Control, server outages only, 35 s | 99 | 0 | 0 | 0 | 0 |
| The same with a planted bug: a shared lock sets no lock | 135 | 39 | 23 | 0 | 0 |
| The same with a planted bug: a range locks only its first byte | 103 | 12 | 21 | 2 | 5 |

The first run had 52 overlaps of shared holders and 4 of exclusive holders of disjoint ranges. The report
counts them but requires none, so a lock that excludes too much passes this check.

## Separate machines on d5019f2

Five servers were 40 ms from three edges and three clients. The lease was 5 s, and the assumed clock error 100 ms.

| Run | Minutes | Mutations | Saves | Values read | Losses | Violations | `fsck` |
|---|---|---|---|---|---|---|---|
| All faults below | 10 | 43,730 | 2,742 | 139,510 | 1 | none | clean |
| With shared and byte-range locks: 4 partitions, and power loss of a server | 3 | 10,277 | 676 | 23,898 | 0 | none | clean |

The first run had 12 partitions, 5 of them one-way: of the office, of servers, of clients, and between clients
and edges. Single servers, one edge, all servers (twice) and all edges (three times) lost power. One server
returned with a disk that was 3 minutes old, and a mount was killed and erased three times.

Power loss of a client would end its recorder, so a directed test preceded the audit. A client closed
files, for the last 3 s in a partitioned office. Then it and all edges lost power. Another client read all
269 closed files intact.

These runs are weak evidence for losses. The faults came at fixed times, so only one generation lost a suffix
and no holder of a lost lock was judged. The histories contain no faults, so the check that an office
cut loses nothing in an uncontended tree did not apply.

## One-hour runs after the corrections

The four shapes are those above. No run was repeated or discarded.

| Commit | Runs | Mutations | Faults | Violations |
|---|---|---|---|---|
| f34cc74 | 4 | 1,204,104 | 3,742 | none |
| d5019f2 | 8 | 2,266,660 | 7,649 | none |

The kernel model found further rare races in the page cache after both commits, so an hour on real mounts
does not reach those.

## Other long runs

| Run of the promise checker | Size | Result |
|---|---|---|
| Three local clusters: with edges, without edges, and with membership changes (6dd348a) | One hour each; 955,608 mutations | No violation |
| One with a small capacity (6dd348a) | One hour; 277,749 mutations | Failed: after an office cut, three calls of `ftruncate` [returned `EIO`](../docs/kernel-caches.md#shared-writable-mappings) although nothing was discarded |
| 11 machines, 40 ms between the office and the servers, with two-way and one-way partitions, power loss and lost mounts (c0b7a0e) | 8 minutes; 19,686 mutations, 40 faults | No violation, and `fsck` was clean |
