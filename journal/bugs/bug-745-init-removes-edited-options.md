# Bug 745: a repeated `init` removes edited options

Status: fixed.

Found by an independent tester (a model).

## Symptom

`add-server --setup` had named a bootstrap server, whose address later changed in the cluster file. Each `init` then removed its
edited options and replaced its credential.

## Cause

The fix of bug 672 compared the directory's `address` file in `init` too, which never updated it.

## Fix

Only a command that adds a node removes the files of another address. `init` updates an existing `address` file.

## Tests

`tests/reproducers/operator/init_removes_edited_options.py` failed before the fix, and passes.

## Cost

None.
