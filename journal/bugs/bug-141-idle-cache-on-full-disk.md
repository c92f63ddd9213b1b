# Bug 141: an idle mount's disk cache did not shrink on a full disk

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

It kept 100 MiB with no byte free.

## Cause

A mount checked the free space only when it wrote.

## Fix

It checks each second, as edges and servers do.

## Tests

`tests/reproducers/data/disk_cache_stays_on_full_disk.py` passes (one run).

## Cost

None.
