# Bug 3043: moved deep directory keeps old parent

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Beyond `PATH_MAX`, `..` stays the old parent after a remote rename. No fault.

## Cause

The daemon passed the whole new path to one `openat2`, and took `ENAMETOOLONG` for the end of the update.

## Fix

It opens the path in parts. See [bug 3035](bug-3035-parent-path-deletes-file-in-old-parent.md) for a move that fails.

## Tests

`tests/reproducers/scale/moved_deep_directory_keeps_old_parent.py`

## Cost

One further `open` for each `PATH_MAX` of the path. It was not measured.
