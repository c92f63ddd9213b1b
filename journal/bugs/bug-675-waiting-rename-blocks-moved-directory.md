# Bug 675: a waiting `rename` blocks a directory that another mount has moved

Status: a limit.

Found by an independent tester (a model).

## Symptom

While a `rename` between two directories waited for a cut office, its mount could not open a file in an unrelated directory that
another mount had moved. The daemon repeated the lookup 16,000 times in 10 s. The read succeeded after the end of the cut.

## Cause

Such a `rename` holds `s_vfs_rename_mutex` until its reply. `__d_unalias` needs that mutex to move a dentry to another parent,
and fails with `ESTALE` otherwise. The interval of the daemon's lookups grows by 1 microsecond with each.

## Attempts

None was built. Only an answer to the RENAME releases the mutex. `ESTALE` would restart the call once, and a second move
would then make it fail; see [bug 72](bug-072-estale-after-second-race.md). A placeholder needs no move, but cannot be opened.

## Tests

`tests/reproducers/sharing/waiting_rename_blocks_moved_directory.py` is an expected failure.

## Limit

See [bug 392](bug-392-blocked-watcher-delays-renames.md#limit).
