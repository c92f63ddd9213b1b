# Bug 592: stores beside a write that waits for space are discarded

Status: fixed.

Found by an independent tester (a model).

## Symptom

On a full file system, 66 of 192 stores into the ranges of concurrent writes were discarded, and the mount gave `EIO`.

## Cause

`fuse_fill_write_pages` makes whole pages valid and unlocks them before the WRITE. No fill precedes a store there, so
nothing limits such stores to the session's credit.

## Fix

The announcement reserves those pages, or fails the call before its copy; see [The space that cached pages need](../held-space.md).

## Failed attempts

Dropping the pages before the refusal fixed only [bug 594](bug-594-stores-after-refused-writes.md). A larger
credit was rejected, because each refused write can add 1 MiB of stores, so it would only move the threshold.

## Tests

`tests/reproducers/programs/stores_beside_refused_writes_exceed_overdraft.py` passes.
So does `NoStoreBesideARefusedWriteIsLost` in `tests/kernel_model/full_file_system_test.cpp`, also for an asynchronous write.

It once ended with an exception in CI, whose output was not kept. The probable cause is its timeout of 50 s for the
callers. Their write-backs wait for about 1,400 consecutive syncs of the server's log, which take 12 s on a fast disk.
With 20 ms added to each sync they took 37 s, and with 50 ms the script failed with that exit status. No other
exception occurred in 72 runs. The script now runs on a tmpfs, with the same timeout.
