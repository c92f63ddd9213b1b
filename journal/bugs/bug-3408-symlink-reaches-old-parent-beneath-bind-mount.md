# Bug 3408: beneath a bind mount, a symlink with `..` leads to the old parent

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A write through such a symlink in a moved working directory overwrote the file in its old parent.

## Cause

The daemon's lookup of the new path stopped at the bind mount, so the dentry never moved. `follow_missed_move` refuses only `..` in the arguments.

## Fix

That of [bug 3402](bug-3402-mkdir-unmounts-moved-mount-point.md).

## Cost

That of bug 3402.

## Tests

`tests/reproducers/programs/symlink_reaches_old_parent_beneath_bind_mount.py`
