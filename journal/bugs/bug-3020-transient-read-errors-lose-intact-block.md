# Bug 3020: transient read errors lose intact block

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Read errors on all replicas that have ended leave an intact block at `EIO` for good, and the manual says to delete its file.
Beyond the fault limits.

## Tests

`tests/reproducers/core/transient_read_errors_lose_intact_block.py`
