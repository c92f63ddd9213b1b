# Bug 3241: a local write-back breaks an `F_SETLEASE`

Status: fixed.

Found by an independent tester (a model), in the fix of [bug 3011](bug-3011-local-call-discards-read-into-mapping.md). No release has it.

## Symptom

An `fsync` of an unrelated directory sent `SIGIO` to the holder of a write lease.

## Cause

The daemon opened the file for its write-back.

## Fix

It first reads `/proc/locks`, and drops the pages of a file with a lease instead.

## Tests

`tests/reproducers/programs/directory_fsync_breaks_file_lease.py`

## Cost

Each local write-back of a file reads `/proc/locks`, which can wait for an RCU grace period (22 to 43 ms in three reads on an overloaded machine).
The `fdinfo` of the only descriptor would be faster; that was not built. A file with a lease keeps bug 3011.
[Bug 3468](bug-3468-directory-fsync-races-with-file-lease.md) remains.
