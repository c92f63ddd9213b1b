# Bug 559: a disabled cache of an edge or server stays on the disk

Status: fixed.

Found by an independent tester (a model).

## Symptom

`--office-cache 0` and `--delta-cache 0` freed no space.

## Cause

Only a mount removed the segments of a disabled cache.

## Fix

`CacheService` does so too.

## Tests

`tests/reproducers/operator/disabled_node_caches_keep_segments.py` failed before the fix, and passed in one run
with it.

## Cost

None.
