# Bug 287: `disk_cache=0` left the earlier cache on the disk

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

The segments stayed after a remount.

## Cause

A disabled cache was never opened.

## Fix

The mount removes its segments.

## Tests

`tests/reproducers/mount/disabled_disk_cache_keeps_segments.py` passes (one run).

## Cost

None.
