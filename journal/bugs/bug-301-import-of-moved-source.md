# Bug 301: `import` exposed a file of a directory that was moved into a closed one

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

A new directory under the old name hid the move.

## Cause

The check of [bug 262](bug-262-import-of-closed-source.md) compared only the permissions at each path.

## Fix

It also compares the device and the inode number.

## Tests

`tests/reproducers/operator/import_exposes_file_of_moved_source.py` passes (one run).

## Cost

None.
