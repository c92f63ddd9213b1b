# Bug 352: replacing preallocated files fills a server's disk for good

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

All saves and deletions hung.

## Cause

A write into a reservation needs no grant, so it did not wait for the collection of deleted data.

## Fix

See [bug 369](bug-369-overwrites-fill-disk.md).

## Tests

`tests/reproducers/core/preallocated_files_fill_disk.py` failed 11 of 16 runs for the tester, and passed in 4 of 4
with the fix.

## Cost

See there.
