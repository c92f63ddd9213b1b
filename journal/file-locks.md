# File locks

## Problem

ccache, cargo and SQLite lock files all the time, mostly new ones that no other client will ever
see. A round trip per lock would cost more than the rest of the operation. Locks must still exclude
other clients, survive leader changes, and end with their session.

## Options

Only the third was built. The first two were rejected on paper.

| Option | Verdict |
|---|---|
| Locks as keys in the lease table | A held lock looks like a stalled recall, which ends the session after one lease period. Ranges over whole objects, prefetch and eviction would all need exceptions. |
| Every lock stored on the shard | One round trip per lock and per unlock, and a new file must be committed first. |
| Delegated byte ranges in a table of their own | Local when uncontended. A first lock on another live session's file needs a recall. |

## Decisions

**One request type that carries the whole state.** Separate acquire, release and cancel messages can
be repeated and reordered independently, and each pair needs a rule. With a numbered snapshot the
shard keeps the latest. The safety argument is one invariant: the shard's copy of a delegation covers
the client's. A stale request that arrives after the shard has erased the session's record can only
create a delegation that nobody uses, and a recall removes it.

**A grant survives a crossing request.** In the first design a client ignored replies to all but its
latest request. Recalls that arrive more often than once per round trip would then starve it. Now the
shard keeps every granted range whose claim is still listed, so an old reply stays usable.

**The creator's delegation is implicit.** One record per range of fresh inode ids stands for all files
in it. A file without delegation records counts as the creator's again, which is safe by the
invariant and needs no tombstone.

**A refusal needs a fresh answer from the holder.** Unlocks are asynchronous. If the shard refused from
its table, a process that unlocks and then tells another machine could see that machine refused.

**Expiry frees locks at once**, without waiting for the edge logs. Edge-backed leases still protect the
saved data, and a cut-off office does not block locks on files that it was not changing.

**Read-only opens still skip FLUSH**, which is the only request that names the process that closes a
descriptor. FLUSH is turned on for files that have seen an `fcntl` call, and RELEASE removes whatever
was set through the descriptor. docs/internals/file-locks.md lists the remaining difference.

**`EDEADLK` on one mount.** FUSE does not say whether a lock is a POSIX or an open file description
lock, and Linux detects deadlocks only among the former. The first release therefore detected none. The
daemon now follows the local waits, and only when they form a cycle reads the `fcntl` command of each
thread from `/proc`. A cycle across mounts would need the owners and waits on the shards, and is not built.

**A recall waits for queued RELEASE requests.** `close` on one mount and `LOCK_NB` on another race like
the case below, if the holder's workers get no CPU. This followed from the source and was not observed.

**A lost lock stops its holder, not the mount.** The first release failed only the locked descriptor,
so the holder went on changing the files that the lock protected. The promise checker saw a `pwrite` that
had waited through an expiry overwrite the next holder's data.

| Option | Outcome |
|---|---|
| Treat it as a discard, and fail the mount until `recover` | Not built. One `cargo` lock would stop every build of the machine after a cut that lost nothing. |
| Take the lock again if nobody else did | [Built later](lock-reclaim.md). It leaves the case in which somebody did. |
| Fail the changes of the opener of the file and of its descendants | Chosen. The process that locks is no use: in `exec 9>lock; flock 9` it has exited at once. |

For a daemon, whose opener has exited, the descriptors in `/proc/PID/fdinfo` decide. The first version
counted an ancestor that it could not inspect as a holder, and so failed unrelated processes.

## Bugs that the tests found

- The fault test checks that each refusal had a conflicting lock. 3 of its first 20 seeds failed: a range
  kept for a crossing request counted as locked. After the fix, 1,500 seeds passed.
- `close` does not wait for RELEASE. With several FUSE workers, `close(a); flock(b, LOCK_NB)` failed with
  `EAGAIN`. One process in a loop of 60,000 did not show it; 16 processes did within two seconds. A
  worker that reads a lock request now waits until the others have dispatched what they had read.

## Measurements

One run on a local cluster with default settings and a 40 ms round trip. The 32-core machine was
shared with builds (load average about 100), and the times include Python's call overhead. The run
predates the ordering of lock requests behind RELEASE.

| Case | Median | Maximum | Samples |
|---|---|---|---|
| First `flock` on a new file | 70 µs | 3.5 ms | 1,000 |
| `fcntl` lock and unlock, delegated | 71 µs | 12 ms | 20,000 |
| The same on the local disk | 1.9 µs | 8.1 ms | 20,000 |
| Lock whose delegation is idle on another mount | 85 ms | 92 ms | 40 |
| From an unlock to the return of a waiter on another mount | 48 ms | 52 ms | 10 |

A delegated lock or unlock is one FUSE request. A recall is two round trips, and a handover is one.

## Thousands of ranges on one file

One mount held 4,000 byte ranges, 1,500 threads on three other mounts waited for them, and the holder
unlocked them one by one. One run each, with `-O1` on a busy machine.

| Cause | Change | Before | After |
|---|---|---|---|
| Each claim visited every range of each delegation. | The search starts at the claim's offset. | Another mount's flush took up to 3.5 s. | 0.3 s |
| Each unlock queued a request with all remaining ranges. | A file has at most 8 unanswered requests, and later changes share the next one. | The holder grew to 319 MiB. | 35 MiB |
