# Bug 146: patches and compaction use space that no grant or --disk-limit covers

Status: partly fixed.

## Found

An independent tester (a model). Random overwrites at 80% usage reached 389 MiB plus 50 MiB of ballast under
`--disk-limit 400MiB`.

## Cause

The disk monitor saw only the real free space, so the limit only set the capacity.

## Fix

A server with a limit measures its directory. The headroom for grants, the scarcity that starts garbage collection,
and the temporary space of that all end at the limit. [Bug 271](bug-271-compaction-fills-disk.md) bounds the
compactions.

## Open

An overwrite needs no grant, so nothing stops its patches and garbage at the limit. Charging patches to grants would
make overwrites fail on a full file system, and with them the rollback of SQLite.

## Tests

`tests/reproducers/core/overwrites_exceed_disk_limit.py` shows the open part. It failed in my one run, and its
control passed. No test isolates the fixed part.

## Cost

Measuring takes at most 5% of one thread.
