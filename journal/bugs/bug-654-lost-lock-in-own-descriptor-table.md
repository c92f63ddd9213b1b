# Bug 654: a thread with its own descriptor table ignores its lost lock

Status: fixed.

Found by an independent tester (a model).

## Symptom

After `unshare(CLONE_FILES)`, it overwrote the next holder's file without `EIO`.

## Cause

`list_descriptors` read the table of one thread.

## Fix

It reads each table that `kcmp` distinguishes.

## Tests

`tests/reproducers/programs/lost_lock_holder_with_own_descriptor_table_writes.py` failed before the fix, and passed
in one run with it.

## Cost

Each descriptor of the file in a further table counts as the holder's.
