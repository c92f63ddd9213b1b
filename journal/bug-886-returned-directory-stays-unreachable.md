# Bug 886: a directory that returns to a `subdir=` mount with its parent stays unreachable

Status: open.

Found by an independent tester (a model).

## Symptom

Another mount moved a working directory out of the subdirectory, and later moved its new parent in. `getcwd` still gave a path through
`.epochfs-unreachable`, until a use of `..`. If that parent was the directory's last one inside the mount, `..` kept giving `ENOENT`, and
`getcwd` stayed wrong, also after two lease periods. That case was correct before the fix of bug 746.

## Cause

By the code, only the directory itself is watched, so the move of an ancestor does not update it. `mark_unreachable` keeps the old
`parent_id`, and `follow_missed_move` does nothing if that equals the current parent.

## Attempts

None was made.

## Tests

`tests/reproducers/mount/returned_directory_stays_unreachable.py` is an expected failure.
