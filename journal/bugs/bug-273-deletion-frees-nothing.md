# Bug 273: deleting files frees nothing on a disk that other files have filled

Status: fixed.

## Found

An independent tester (a model). 150 MiB of deleted files stayed on the disk, and creates got `ENOSPC` at 20% usage.

## Cause

Garbage collection skipped a store whose tables exceeded half of the free space, which on a full disk is the
ballast.

## Fix

With the step size of [bug 271](bug-271-compaction-fills-disk.md), a collection needs space for one step only. It
may use three quarters of the free space while no space is granted. A large store applies tombstones without
rewriting all of its last level.

## Tests

`tests/reproducers/operator/deletion_frees_nothing_on_full_disk.py` failed on 7081d8a and passed with the fix, in
one run each. `GarbageCollection.FreesValuesAlthoughTheTablesExceedTheTemporarySpace` covers blobs that are
interleaved with tables.

## Cost

While space is scarce, large stores compact more.
