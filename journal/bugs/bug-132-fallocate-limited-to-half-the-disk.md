# Bug 132: fallocate of 80% of an empty file system fails

Status: fixed.

## Found

An independent tester (a model). `fallocate` of 240 MiB failed with 299 MiB available.

## Cause

Grants are limited to half of the free disk space, because data is written to the log and to the store. A
reservation was one such grant.

## Fix

A space request names the part that is a reservation, which has no copy in the log and counts half.

## Tests

`tests/reproducers/core/fallocate_limited_to_half_the_disk.py` failed on 7081d8a and passed with the fix, in one run
each.

## Cost

A new field in `SpaceRequest`.
