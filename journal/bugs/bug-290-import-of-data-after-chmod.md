# Bug 290: `import` published data that was written after a `chmod 600`

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

Another user read the secret in the copy.

## Cause

That of [bug 289](bug-289-import-of-modified-set-id-source.md).

## Fix

See there.

## Tests

`tests/reproducers/permissions/import_copies_data_written_after_chmod.py` passes (one run).

## Cost

None.
