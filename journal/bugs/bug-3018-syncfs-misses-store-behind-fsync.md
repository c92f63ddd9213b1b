# Bug 3018: syncfs misses store behind fsync

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On 6.12, `syncfs` misses a store whose write-back is queued behind another process's `fsync`.

## Tests

`tests/reproducers/kernels/syncfs_misses_store_behind_fsync.py`
