# Bug 3081: nested mount stalls rename

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A mount inside another epochfs mount stalls a rename and unrelated calls for 13 s. No fault.

## Cause

The watcher's path to its own mount led through the directory that the renaming mount had fenced. It answered early only if a request of its own mount was held.

## Fix

It also answers after 2 s of polls without a held request. Path walks from the directory wait for the move; see [bug 3035](bug-3035-parent-path-deletes-file-in-old-parent.md).

## Tests

`tests/reproducers/mount/nested_mount_stalls_rename.py`

## Cost

Such a rename still takes 2 s longer, and `getcwd` in the inner mount can be old for a moment after it.
