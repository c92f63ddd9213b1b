# Bug 886: a directory that returns to a `subdir=` mount with its parent stays unreachable

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

Another mount moved a working directory out of the subdirectory, and later moved its new parent in. `getcwd` still gave a path through
`.epochfs-unreachable`, until a use of `..`. If that parent was the directory's last one inside the mount, `..` kept giving `ENOENT`, and
`getcwd` stayed wrong, also after two lease periods. That case was correct before the fix of bug 746.

## Cause

Only the directory itself is watched, so the move of an ancestor does not update it. `mark_unreachable` keeps the old `parent_id`, and
`follow_missed_move` did nothing if that equalled the current parent. It also never ran while the kernel cached the directory's attributes.

## Fix

An unreachable directory's attributes get no timeout, and `follow_missed_move` updates it whatever its parent is. So each path walk that
searches the directory first restores its path.

## What remains

`getcwd` sends no request, so it gives the unusable path until such a walk, or a lookup of the new path. With an unchanged parent, that is
still a regression of the fix of bug 746. It needs watches on the ancestors outside the mount, which were not tried for lack of time.

## Failed attempts

With only the change in `follow_missed_move`, `..` still gave `ENOENT` if the directory was read just before its return.

## Tests

`test_directory_that_returns_with_its_parent_has_that_parent` in `tests/cluster/test_mount_kinds.py` and
`tests/reproducers/mount/returned_directory_stays_unreachable.py` failed before and pass. The script is an expected failure with
`--getcwd-only`.

## Cost

Each path walk in a directory that has left the mount sends a `GETATTR` and waits for a lookup by the daemon. This was not measured.
