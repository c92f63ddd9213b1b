# Bug 3088: deleted inodes stay allocated

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Deleted inodes stay allocated after two mounts have moved directories concurrently.

## Failed attempt

`release_orphan` acts only on the first two reports of a directory. Pruning its idle subtree at each later report, and repeating the lookup at each power of two, left 3 inodes allocated in one run
of the script. That was undone.

## Tests

`tests/reproducers/mount/deleted_inodes_stay_allocated.py`
