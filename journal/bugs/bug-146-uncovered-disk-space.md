# Bug 146: patches and compaction use space that no grant or --disk-limit covers

Status: partly fixed. The rest is open.

Found by an independent tester (a model).

## Symptom

Random overwrites at 80% usage reached 389 MiB plus 50 MiB of ballast under `--disk-limit 400MiB`.

## Cause

The disk monitor saw only the real free space, and an overwrite needs no grant. The batches in flight took up to
32 MiB of the Raft log, whatever the limit.

## Fix

A server with a limit measures its directory. The headroom for grants, the scarcity that starts garbage collection,
and its temporary space all end at the limit. [Bug 271](bug-271-compaction-fills-disk.md) bounds the compactions, and
[bug 369](bug-369-overwrites-fill-disk.md) the garbage.

While half of a replica's log budget is not flushed to its store, a leader appends no batch and a follower acknowledges
none. The window of unacknowledged entries is at most a quarter of that budget, but at least 1 MiB. A replica that
receives a snapshot first frees its old data, unless both fit. It had reached 228 of 200 MiB.

## Failed attempts

Scaling the window alone did not shrink the leader's log. Charging patches to grants would make overwrites fail on a
full file system, and with them the rollback of SQLite.

## Tests

`tests/reproducers/core/overwrites_exceed_disk_limit.py` has a limit of 80 MiB. Its peak was 77 to 81 MiB before the
log was bounded, and 65 MiB in each run since.

## Cost

Measuring takes about 5% of one thread. On a small disk, commits wait for the store's flushes. With 8 GiB or more per
replica, that takes 256 MiB of unflushed log.

## What remains

A step of the collection may take three quarters of the ballast's size even at the limit, and a scan that starts
meanwhile keeps its inputs. Random overwrites at 88 to 95% usage reached 202 to 205 of 200 MiB, including 25 MiB of
ballast. `tests/reproducers/core/fsck_during_overwrites_exceeds_disk_limit.py` is the expected failure, and a race.

It still failed in 5 of 5 runs after the fix of [bug 591](bug-591-overwritten-small-files-fill-disk.md), with 201 to 207 MiB.
One traced peak had 143 MiB of blob files for 95 MiB of data, 27 MiB of log and the ballast when a step copied 14 MiB.
Refusing that step would leave the garbage for good, and releasing the ballast for it would expose the server to a full
disk. Neither was tried.

Counting the step's temporary space as used was tried later, and changed nothing: the first sample above the limit was 210, 203 and 203 MiB,
against 210, 204 and 201 MiB without it, in alternating runs. At that usage the server already collects as fast as it may.
Blob files of a quarter of the size, with steps of 45% of the ballast, gave 206, 205 and 204 MiB against 207, 201 and 211 MiB, and were undone too.
Without `fsck` one run peaked at 200 MiB. The log alone varied between 15 and 44 MiB.
