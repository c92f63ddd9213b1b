# Bug 115: a hung disk under the state directory blocked the mount

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

A read of cached data never returned. After a new session, every call hung.

## Cause

Reads of the disk cache had no timeout. The session's id and the log were written under the client's
lock.

## Fix

If no read completes for 5 s, all reads are misses until one does. At most 16 run at once, which leaves
background threads for other work. The id and the log have their own threads, and a log call waits at
most 1 s.

## What remains

The start of a daemon, and its exit after the flush, still wait for that disk: [bug 3533](bug-3533-hung-state-directory-blocks-exit.md).

## Tests

`tests/reproducers/faults/hung_state_directory_blocks_mount.py` and
`tests/reproducers/faults/hung_cache_disk_blocks_reads.py` pass (one run each).
`tests/monitor/timeout_log_sink_test.cpp` covers the log.

## Cost

Two more threads. The queue is on a build's path for reads that miss the page cache.
