# Bug 552: a repeated `import` removes the second name of a file for a moment

Status: fixed.

Found by an independent tester (a model).

## Symptom

A reader got `ENOENT` for a name that the source always had.

## Cause

`create_link` removed the old name before it linked the new copy.

## Fix

It links a temporary name and renames that, like the first name.

## Tests

`tests/reproducers/operator/repeated_import_removes_linked_name.py` failed before the fix, and passed in one run
with it.

## Cost

None.
