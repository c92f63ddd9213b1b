# Bug 900: a directory that has left a `subdir=` mount waits for an ancestor outside it

Status: fixed.

Found by an independent tester (a model).

## Symptom

Another mount moved a working directory out of the subdirectory, into `/archive`. A mount in another office changed the mode of
`/archive`, and that office was cut off. `stat` of a cached file in the working directory then took about 17 s, and the next one 8.5 s.
The path does not contain `/archive`, so that breaks G28. A bind mount does not wait, nor does a build before the fix of bug 886.

## Cause

By the code: since the fix of [bug 886](bug-886-returned-directory-stays-unreachable.md), an unreachable directory's attributes have no
timeout. Each path walk therefore waits in `follow_missed_move` for an update, whose `has_left_mount` needs the access lease of every
ancestor outside the mount.

## Attempts

The script still failed with the timeout restored, and with the whole fix of bug 886 undone, so neither change was kept. The regression
therefore probably comes from the fix of bug 746, which stays because that bug could delete the wrong files. Skipping the move of a
directory that is already unreachable was not tried.

## Tests

`tests/reproducers/mount/unreachable_directory_waits_for_outside_ancestor.py` stalled in 5 of 7 runs.
Its control and the earlier build each passed 4 of 4.

## Fix

The directory now fails with `ESTALE` without any lease or lookup; see [bug 886](bug-886-returned-directory-stays-unreachable.md).
The script accepts that error.
