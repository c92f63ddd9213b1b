# Hot directories

## Problem

An entry change needed the directory's status exclusively, and the kernel reads that status on every
path walk. So writers in one directory took turns at two round trips each, and every `mkdir` in a
shared parent stalled the builds below it. 200 writers created 5 files per second in total.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| An increment mode that conflicts with shared and exclusive but not with itself | Modes are totally ordered: a grant is a maximum and a recall a minimum. Readers would still recall all writers. |
| Send the operation to the shard | A second write path, with its own permission, space and ordering rules. |
| Readers keep a shared lease and poll | The shard cannot tell readers from writers, so ending the hot state would block every path walk behind one dead reader. |
| The shard pushes the status | No bound on the lag while a client is cut off. |
| A flag in `Status`, set by a client | A restricted client could forge it, and 199 queued writers would still wait for the first. |
| A replicated flag on the shard, shared status leases for writers only, and leaseless snapshots for readers | Chosen. The snapshots were [replaced later](#making-the-status-exact). |

The flag changes only while nobody holds the status, the requester included: the shard recalls it from
the requester too. That costs nothing, because it runs beside the other recalls, and it removes the
hardest case, a client that upgrades a lease whose cached record is wrong. It also means that a change
needs no mark on the wire. The shard knows from the flag how to read it, so folding and the edge logs
are unchanged.

A first draft advanced the stored modification time when a listing was recalled. That would have
changed a time without a mutation. The shard then kept that time in memory, for snapshots only.

Two writers never made a directory hot, so that two mounts that alternate saw exact times and link
counts. That [changed](hot-files.md) once the status was exact.

Requests were first counted before their permission check. Three sessions of a restricted credential
could then make any directory hot, even one that they could not reach, and its owner saw a new
modification time. A restricted writer now counts only if it holds the directory's access key and may
change its entries.

## Measurements

`epochfs bench` on one machine with 8 vCPUs: 5 servers, 200 client processes, sites at 30, 45 and
60 ms. One run each. "Off" is the same code with no directory ever hot. It ran
before the change to the space grants below, which does not matter at 5 files per second but
inflates both of its `shared-parent` times.

| | Off | On | On, with equal shares of space |
|---|---|---|---|
| `shared-directory`: files/s (lookup, create and close) | 5 | 374 | 990 |
| Round trips of a create, median and p99 | 295, 664 | 9.0, 28.5 | 1.6, 3.8 |
| `shared-parent`: median build under private parents | 18.5 s | 27.5 s | 6.7 s |
| The same under one parent | 61.9 s | 21.7 s | 7.0 s |
| Round trips of the `mkdir` there, p99 | 1,438 | 8.9 | 3.4 |

The p99 of 3.8 includes each client's first create, one in 75, which waits for the directory to become
hot.

**A wrong guess.** The median of 9 round trips looked like a serial step in the new code. The machine
was 68% idle, and the probe `space.grant_recalled` had fired 17,058 times on an empty file system of a
few GB. Each session asks for 16 MiB ahead on each shard that it uses and got up to a quarter of what
was left, so the first ones took everything and each later create started a round of recalls. A
session now holds at most an equal share ahead of its need.

## One file with many readers

Each release made the waiting writer visit all remaining holders again, which is quadratic. It now
waits for the last holder that it recalled. This was not measured by itself. With 400 readers on the
machine above, a write takes 2.3 to 2.4 round trips, of a possible 2.

## Making the status exact

The first design let readers use a snapshot for 1 s, and advanced its time when a listing was recalled.
`tar` then reported "file changed as we read it" after all writers had finished: the snapshot caught up
while it was reading. The snapshot, its refresh timer, the client's own deltas and the shard's
in-memory time are deleted.

| Side | Rule | Why less does not suffice |
|---|---|---|
| Writer | The call returns once the directory's shard has applied the change ([office-cut.md](office-cut.md)). | The commit is on the writer's home shard, and the outbox follows later. A status read takes no lease, so nothing would hold it behind the outbox. The confirmation travels beside the batch and costs no round trip. |
| Reader | One request, sent after the call began. Zero kernel timeout. | A call that arrives while a request is in flight waits for it and then shares the next one, so each mount has one in flight. |

With a zero timeout the kernel sends a `GETATTR` for every path walk through the directory
(`fuse_permission`). These ways to avoid or recognize it were checked against `fs/fuse`:

| Option | Result |
|---|---|
| A long timeout with only the times invalid. `fuse_permission` tests just the mode, uid and gid bits of `inval_mask`. | The daemon cannot set single bits. `FUSE_NOTIFY_INVAL_INODE` sets all, each reply clears all, and only a `READDIR` sets one (atime), which a `statx` mask can omit. |
| `FUSE_STATX`, whose partial replies are not cached | Sent only when the caller asks for the birth time. |
| A field of the request | None differs: for a directory, `getattr_flags` is 0 in both cases. |
| No `default_permissions` | Cached names would be used without any permission check. |
| The system call number in `/proc/TID/syscall` | Proves `open`, `access`, `unlink` and the like, but not the `stat` of a file beneath the directory. Used first. |
| A `fuse_permission` frame in `/proc/TID/stack` | Proves the rest. Needs root. Read only after `syscall` shows that the thread sleeps, because the saved stack of a running thread belongs to its previous request. |

Real mounts at 40 ms, three other mounts each making five directories per second in the parent. Medians
of one run each, `-O1` builds, both at once on 32 shared CPUs with a load average of 37 to 50:

| | Quiet parent | Hot, with the snapshot | Hot, exact |
|---|---|---|---|
| `open` and `close` of a file beneath it | 18–20 µs | 22 µs | 46 µs |
| `stat` of that file | 3 µs | 3 µs | 39 µs |
| Of these 6,000 calls, slower than 20 ms | 0 | 1 | 1 |
| `stat` of the directory | 3 µs | 3 µs | 42 ms |
| `mkdir` in it, with its lookup | | 87 ms | 131 ms |

`epochfs bench shared-directory --clients 20 --operations 40`, alternately on that machine: 102, 99 and
104 files/s before, and 101, 99 and 95 after. The commit's round trip moved from `close` to the create.

## Checks

In 3,000 simulation seeds a directory became hot in 1,655 and cooled in 1,417, without a violation.
One of 8,000 further seeds found a livelock: an operation on two shards counted the shared status of a
hot directory as missing, so it never defended its other leases there against younger operations.

The reference model first skipped the status of a hot directory, and so could not notice a lag. It now
permits a `stat` to miss only the changes that had not returned when it started, and compares counts
and times exactly when there is none.
