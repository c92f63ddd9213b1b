# Bug 50: a moved directory stays empty after a racing `rename` or `rmdir`

Status: fixed.

Found by an independent tester (a model).

## Symptom

Another mount moved a directory while this one replaced or removed its name. The directory then gave
an empty listing and `ENOENT` here.

## Cause

The kernel sets `S_DEAD` on the inode of the dentry that it holds, although the request has removed
another object or none.

## Fix

See [bug 5](bug-005-rename-moves-outdated-dentry.md), also for the cost.

## Tests

`tests/reproducers/mount/racing_rename_empties_live_directory.py` and
`history/moved_directory_marked_as_removed.py` pass. The `rmdir` case of
`tests/cluster/test_waiting_calls.py` fails on 0.2.0 and passes now. The kernel model now has
`S_DEAD`, and `RenameRace.ARenameDoesNotMarkAMovedDirectoryAsRemoved`.
