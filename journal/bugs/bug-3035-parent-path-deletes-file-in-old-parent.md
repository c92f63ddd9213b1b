# Bug 3035: parent path deletes file in old parent

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`rm ../output` deletes the file in the old parent after a remote rename, while any call in the new parent waits. Extends 70, 392
and 504.

## Cause

The update of a move is answered after 2 s if its lookup waits for a lock. A path walk from the directory waited only for that answer, and then got attributes with a timeout.

## Fix

While the dentry of a directory has another parent than its record, its attributes get no timeout, and each path walk waits until the daemon's lookup has ended. A path walk holds no
lock. If the dentry is still misplaced then, a call with `..` in a path, or with unreadable paths, fails with `ESTALE`.

## Tests

`tests/reproducers/programs/parent_path_deletes_file_in_old_parent.py`

## Cost

Each call with a relative path inside that directory waits for the blocking call, and so possibly for a cut office. The script of [bug 392](bug-392-blocked-watcher-delays-renames.md) shows that wait.

## What remains

`getcwd` sends no request. By the code, a symlink that contains `..` still leads to the old parent after a failed move. No run has shown that: on a restricted mount,
such a symlink gave `EACCES` after a move beneath a directory of mode 0700 or 0711, and no other way to make the move fail was tried.
