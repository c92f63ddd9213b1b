# Bug 3050: abandoned lock wait prevents reclaim

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A lock wait that another mount abandoned long ago makes the holder lose its lock at an expiry.

## Tests

`tests/reproducers/mount/abandoned_lock_wait_prevents_reclaim.py`
