# Bug 3005: close succeeds after discarded stores

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`close` succeeds although the writer's mapped stores were discarded. An unrelated reader's `close` consumed the error.

## Cause

`fuse_flush` tests and clears one error flag per file, so the first `close` of any process took the error. The daemon relied on it, and a failed
write-back was no change that made the writer's FLUSH save.

## Fix

The daemon counts the failed write-backs of each file. FLUSH and FSYNC, and so `msync`, fail with `EIO` for each mappable handle that was open
at one. The error stays until the handle is closed, because the `close` of a duplicate would otherwise consume it.

## Tests

`tests/reproducers/mount/close_succeeds_after_discarded_stores.py`

`PageCacheRace.EachSaveOfAMappableDescriptorReportsLostStores`

## Cost

An `O_RDWR` descriptor that never stored gets the error too, even after `recover`. The first `close` of a reader still gets the kernel's error.
