# Readers beside a writer

## Problem

Every read of an object took its lease from the writer, and three such recalls made it contended, so the
writer lost its edge backing for 30 s. After one `ls`, a writer fell from 186 to 16 files/s. A `du` of 1,000
files did not finish in 20 s, because each file and each name cost two round trips.

## Reading a status

| Option | Result |
|---|---|
| The holder sends its status | Rejected. A restricted credential can hold a status that it may not set, and could forge it. |
| The shard answers with any status after the barrier | Rejected. A later change can be committed before the holder's kernel, or a hot directory on another shard, shows it. |
| The shard answers only with the version at the barrier, and otherwise recalls | Chosen. In 1,000 simulation seeds, 35 of 1,473 barriers were overtaken. |
| The holder keeps a status for a fixed time after a change | Rejected. A daemon that cannot recognize a permission check would pay two round trips per `stat` beneath a slowly changing directory. |
| The holder keeps a status while it has uncommitted changes | Chosen. Each barrier commits them, so the second read of an unchanged object gets the lease. |

Snapshots are optional for an operation, because two of them in one attempt would not show one state.
Hot objects, barriers and the polled sizes of open files share one message and `StatusSnapshots`. The
polled sizes wait for no barrier: an idle descriptor must not make the writer flush every second.

With barriers, a writer kept 82% and 106% of its rate in two runs beside a `stat` every second, against 12% before.

## Listings

Barriers alone left `ls -l` and `du` unfinished, since names and access keys need leases.

| Option | Result |
|---|---|
| The listing takes the lease, its release hands over the closed files, and the reader defers the writer's recall during its scan (db67115) | Rejected. `du` took 0.6 to 1.0 s, but the writer stood still meanwhile, `ls -l` took over 6 s, and `simulate_mounts 1346` failed. It also needed a release of keys that were not recalled. |
| The listing is a status read whose reply has the stored entries | Chosen. Each entry change needs the status exclusively, so its barrier proves the entries too. The holder needs no new logic, and `ls` moves no name. |
| The listing also hands over all files | Not built. It would split the writer's leases for a plain `ls`, and the file that is open at the barrier would still need its own recall. |
| The first miss on a listed name recalls the listed names and files speculatively | Chosen. Only the names that are not yet leased are requested, so a repeated `du` recalls only the new files. |

The kernel has no timeout for listings, and sends no `OPENDIR` that could disable its cache. But it uses the
cache only after an empty reply. A reply of one byte ends `getdents` too. That also replaced the invalidation
before each reply, which had protected listings by hidden threads.

Without a handle, a `READDIR` does not say when its listing began. So a snapshot is replaced only by one of a later
generation, and expires when a listing may have begun under a lease.

Wrong guesses:

- The first version assumed that a scan follows a snapshot. With a writer of 20 files/s, the listing got the lease,
  and `ls -l` of 300 files did not finish in 5 s. A miss after such a listing now requests a snapshot too: 0.5 to 1.2 s.
- A writer that lacked only the directory's status asked for all names, and so undid each bulk recall.
- In a directory of 40,000 files, the bulk recalls stalled the writer for up to 551 ms. It erased committed
  barriers only when it sent a lease request, which it no longer did, and searched them for each name. With pruning and an index, they take at most 26 ms.

## Following a file

`tail -f` polls without a pause while the file grows. Each of its calls took the lease again, so it never caught up.
Three changes make one poll cost one recall:

1. A recall waits while the program reads. Alone, this left two or three recalls per poll of a log that grew by 300 KB/s, because its fetches were serial.
2. A miss at the old end of a file fetches the appended data at once.
3. A recall waits briefly for a grant that it has overtaken. Without that, five simulated polls took 11 recalls instead of 5.

## Measurements

Real mounts at 40 ms, 8 vCPUs, `-O2`, three alternating runs. The commits also differ in unrelated changes.

| Files per second | Barriers only (a2ffaa1) | With listings (92d23c0) | With all (eecdb7a) |
|---|---|---|---|
| Alone | 1,413 (1,297–1,519) | | 1,313 (1,166–1,318) |
| One `ls` | 372 (134–1,212) | | 1,230 (1,158–1,315) |
| `ls -l` every second | 783 (130–994) | | 1,202 (1,182–1,268) |
| `du` every second | 286 (281–369) | | 1,178 (948–1,259) |
| `tail -f`, a short line per 100 files | 1,028 (982–1,053) | | 1,157 (1,148–1,189) |
| `tail -f`, 1,600 bytes per file | | 141 (129–144) | 855 (745–949) |

In the last row, the path walk and the start of `tail` stall the writer for 0.5 to 0.85 s of the 5 s.

## Why `du` misses 10 round trips

A cold `du` of 1,000 files takes 1.13 s in `du-of-writer`, 0.9 s without the open log, and 0.6 s if the writer
has also stopped. Each step that the writer must answer takes two round trips:

| Step | Round trips |
|---|---|
| The name `job`, that directory, and its subdirectory `output` | 6 |
| `fstatfs` | 1 |
| The listing | 2 |
| The bulk recall | 2 to 3 |
| The lookup and the `GETATTR` of each open file | 4 |

The rest is two FUSE requests per file, because the kernel checks the permission of a directory whose attributes
have no timeout. A repeated `du` skips the first row, but pays two round trips for each of its three `stat` calls on the directory.

## What remains

- A recall could hand over the new directories beneath a recalled name, which would save four round trips.
- The `GETATTR` of a `stat` could use the snapshot of that call's lookup, which would save two per open file.
- A writer that renames or removes a listed file takes back all names, and the reader's next miss recalls them again.
- A 0.1.0 writer declines the bulk recall, so its files are recalled one by one.
- Reading data behind a barrier, without a lease, would end the stalls of `tail -f`. The kernel's pages would then need another way to expire.

## A leak through later positions

A snapshot served every position but the first for as long as it was used. A new descriptor could seek
there, and list names that had been removed before a `chmod` gave its user access. The simulation had
kept such listings away from snapshots, so only an independent review found it.

Without OPENDIR, a request does not say which descriptor reads. So each part of a listing now needs a
snapshot that was requested after its own start. `du` went from 1.13 to 1.40 s, on different machines.
A handle per directory would allow one snapshot per listing again.
