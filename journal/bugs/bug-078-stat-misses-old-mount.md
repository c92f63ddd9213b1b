# Bug 78: `stat` misses the changes of 0.1.0 mounts

Status: fixed.

Found by an independent tester (a model).

## Symptom

During an upgrade, 36 of 40 link counts of a common directory were stale.

## Cause

A shard answers `stat` on a hot directory without a recall, which assumes that writers return only
after the commit. 0.1.0 returns before it.

## Fix

A request of such a mount to change a directory ends its hot state for 10 s.

## Tests

`tests/reproducers/operator/stat_misses_change_of_old_mount.py` passes.

## Cost

While a 0.1.0 mount changes a common directory, its writers take turns.
