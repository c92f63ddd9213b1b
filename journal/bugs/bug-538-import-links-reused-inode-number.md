# Bug 538: `import` links a new file to the copy of a deleted one

Status: fixed.

Found by an independent tester (a model).

## Symptom

A public file had the content of a deleted private file, and the import succeeded.

## Cause

The import identified a file with several names by its device and inode number. ext4 reuses that number at once.

## Fix

The birth time is part of the identity. If the source reports none, a further name must have the same change time
as the first, or it is skipped with an error. A first version failed on a source that counts whole seconds, so such
a file now stays open until its second has passed.

## Tests

`tests/reproducers/operator/import_links_file_with_reused_inode_number.py` failed before the fix, and passed in one
run with it. So did its variant `--no-birth-time`.

## Cost

One `statx` per name of such a file. Without birth times, a file with several names that changes during the import
needs a repeat.
