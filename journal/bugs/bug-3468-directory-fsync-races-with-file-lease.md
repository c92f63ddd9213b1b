# Bug 3468: a local write-back races with `F_SETLEASE`

Status: open.

Found by a developer (a model), in the fix of [bug 3241](bug-3241-write-back-breaks-file-lease.md).

## Symptom

An `F_SETLEASE` that races with `syncfs`, or with the `fsync`, `chmod` or move of a directory, can be broken at once, or fail with `EAGAIN`. No release has it.

## Cause

The daemon reads `/proc/locks`, and then opens the file for its write-back. No request announces a lease.

## Why it stays

The only write-back without an open drops the pages, which [loses data](bug-3011-local-call-discards-read-into-mapping.md).

## Tests

`tests/reproducers/programs/directory_fsync_races_with_file_lease.py`
