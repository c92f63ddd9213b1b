# Bug 3468: a local write-back races with `F_SETLEASE`

Status: partly fixed. The rest is open.

Found by a developer (a model), in the fix of [bug 3241](bug-3241-write-back-breaks-file-lease.md).

## Symptom

An `F_SETLEASE` that races with `syncfs`, or with the `fsync`, `chmod` or move of a directory, can be broken at once, or fail with `EAGAIN`. No release has it.

## Cause

The daemon reads `/proc/locks`, and then opens the file for its write-back. No request announces a lease.

## Fix

The descriptor has the access mode 3, which counts as neither a reader nor a writer. So no `F_SETLEASE` fails during the write-back.
A daemon without `CAP_DAC_OVERRIDE` opens a file that it may not write with `O_RDONLY`.

## What remains

A lease that starts between the read of `/proc/locks` and the open is broken; that attempt left it in 4 of 4 runs. `do_dentry_open` calls `break_lease` for every
access mode, and `sync_file_range` refuses `O_PATH`. The write-backs without an open are worse:

- A drop of the pages [loses data](bug-3011-local-call-discards-read-into-mapping.md).
- The branch `attempt-3468` duplicates a descriptor of the program instead. It broke no lease in 6 of 6 runs, all of which broke one without it. But it failed 6 of 16 cases of
  `test_local_write_back_keeps_the_mapped_pages`, against none of 32: the file's pages were read again, and such a drop can lose data. That cause was not traced, so a repair of it is left to try.
  The attempt also scans all processes for each file. By the source, a duplicate consumes the program's write-back error, and its close takes the lock of the inode.

## Tests

`tests/reproducers/programs/directory_fsync_races_with_file_lease.py`. With `--refusal` it failed 4 of 4 runs before the fix, and passed 24 with it.

## Cost

None.
