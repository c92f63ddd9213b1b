# Bug 262: `import` exposed a file of a source directory that was closed meanwhile

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

A file that was created after a `chmod 700` of its directory was readable in the copy.

## Cause

A directory's permissions were read once, before its entries.

## Fix

For an object that has changed since an hour before the import started, the permissions of all ancestors
are read again. If one differs, the object is skipped and reported.

## Tests

`tests/reproducers/operator/import_exposes_file_of_closed_source.py` passes (one run).

## Cost

One `open` per ancestor for each recently changed object.
