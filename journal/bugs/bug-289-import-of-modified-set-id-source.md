# Bug 289: `import` kept a set-id bit that a write to the source had cleared

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

The copy had a user's bytes and was set-user-ID root.

## Cause

A file's permissions were read once, before its data.

## Fix

After each chunk is read, the file is examined again. If it has changed, its permissions and those of its
ancestors must be the same, or it is skipped and reported.

## Tests

`tests/reproducers/permissions/import_sets_set_id_on_modified_source.py` passes (one run).

## Cost

One `fstat` per chunk of 1 MiB.
