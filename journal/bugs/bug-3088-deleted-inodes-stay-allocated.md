# Bug 3088: deleted inodes stay allocated

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Deleted inodes stay allocated after two mounts have moved directories concurrently.

## Tests

`tests/reproducers/mount/deleted_inodes_stay_allocated.py`
