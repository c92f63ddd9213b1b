# Bug 302: `import` with an empty destination changed the root directory

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

The root got the owner and mode of the source.

## Cause

An empty path meant `/`.

## Fix

An empty source or destination is a usage error.

## Tests

`tests/reproducers/operator/empty_destination_imports_into_root.py` passes (one run).

## Cost

None.
