# Bug 886: a directory that returns to a `subdir=` mount with its parent stays unreachable

Status: fixed.

Found by an independent tester (a model).

## Symptom

Another mount moved a working directory out of the subdirectory, and later moved its new parent in. `getcwd` still gave a path through
`.epochfs-unreachable`, until a use of `..`. If that parent was the directory's last one inside the mount, `..` kept giving `ENOENT`, and
`getcwd` stayed wrong, also after two lease periods. That case was correct before the fix of bug 746.

## Cause

Only the directory itself is watched, so the move of an ancestor does not update it. `mark_unreachable` keeps the old `parent_id`, and
`follow_missed_move` did nothing if that equalled the current parent. It also never ran while the kernel cached the directory's attributes.

## Failed attempts

Release 0.3.0 gave an unreachable directory's attributes no timeout, so that each path walk first restored its path. `getcwd` sends no
request and stayed wrong. That would need watches on the ancestors outside the mount. Bugs 900 and 901 came from the same private parent.

## Fix

The private parent is gone. The daemon invalidates the directories of the subtree, revokes their node ids and unhashes their dentries
(`src/fuse/coherence/departed_directories.cpp`). Each use gives `ESTALE` at once, and `getcwd` gives `ENOENT`. After a return, a lookup
creates new kernel inodes.

Files are not revoked, because that would discard their mapped stores. A request whose mutation is applied still succeeds.

## Tests

`tests/reproducers/mount/returned_directory_stays_unreachable.py`, and three tests of `tests/cluster/test_mount_kinds.py`.

## Cost

A process can no longer work in such a directory. A bind mount of a whole mount still allows that.
