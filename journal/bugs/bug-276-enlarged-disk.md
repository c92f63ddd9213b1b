# Bug 276: an enlarged disk adds no capacity

Status: fixed.

## Found

An independent tester (a model). A server had 99 MiB of capacity on a disk of 2 GiB, with `--disk-limit 1GiB`.

## Cause

The free space of the first start was recorded in `identity.toml`, and capped every later limit.

## Fix

Each start measures the free space plus the node's own files, and records that if it is over 1% larger. The value
never shrinks.

## Tests

`tests/reproducers/operator/enlarged_disk_adds_no_capacity.py` failed on 7081d8a and passed with the fix, in one run
each. `DataDirectoryClaim.ReturnsTheDiskSpaceOfTheFirstStart` required the bug. Two tests replace it: the value does
not shrink, and growth is recorded.

## Cost

A start walks the data directory. Without `--disk-limit`, a node also counts space that other programs have freed
since its first start.
