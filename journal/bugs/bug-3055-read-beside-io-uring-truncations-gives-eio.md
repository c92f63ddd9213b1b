# Bug 3055: read beside io uring truncations gives eio

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`pread` gives `EIO` beside truncations through io_uring on busy CPUs. Extends 24.

## Cause

A recall postponed only the truncations that it knew by their call number, so those of io_uring used up its restarts.

## Fix

The daemon identifies a truncation by `do_truncate` on the kernel stack. That also gives those of io_uring and of 32-bit programs the fix of
[bug 1090](bug-1090-waiting-truncation-keeps-stale-mapping.md).

## Tests

`tests/reproducers/leads/read_beside_io_uring_truncations_gives_eio.py`

`PageCacheRace.ALoadSucceedsBesideASeriesOfIoUringTruncationsDuringARecall`, `WaitingTruncation.SucceedsThroughIoUringAfterAnOutageOfAllServers`

## Cost

On a shared file, each asynchronous or 32-bit cached write reads the kernel stack once more.
