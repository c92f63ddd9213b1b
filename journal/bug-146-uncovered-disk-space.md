# Bug 146: patches and compaction use space that no grant or --disk-limit covers

Status: partly fixed.

## Found by

An independent tester (a model).

## Symptom

Random overwrites at 80% usage reached 389 MiB plus 50 MiB of ballast under `--disk-limit 400MiB`.

## Cause

The disk monitor saw only the real free space, and an overwrite needs no grant.

## Fix

A server with a limit measures its directory. The headroom for grants, the scarcity that starts garbage collection,
and its temporary space all end at the limit. [Bug 271](bug-271-compaction-fills-disk.md) bounds the compactions, and
[bug 369](bug-369-overwrites-fill-disk.md) the garbage.

## Open

The batches in flight took up to 32 MiB of the Raft log, whatever the limit. A limit of about 100 MiB per replica or
less has no room for that. The limit of bug 369 applies too.

## Failed attempts

Scaling the window by which the store may lag from 16 to 2.5 MiB did not shrink the log. Charging patches to grants
would make overwrites fail on a full file system, and with them the rollback of SQLite.

## Tests

`tests/reproducers/core/overwrites_exceed_disk_limit.py` has a limit of 80 MiB. Its peak was 103 MiB before the last
fix, and 77 to 81 MiB with it, so it remains an expected failure that is a race.

## Cost

Measuring takes about 5% of one thread.
