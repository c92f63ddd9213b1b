# Bug 838: `import` aborts at a file with over 65,000 links

Status: fixed.

Found by an independent tester (a model).

## Symptom

The import stopped with "inode_id=262147 has 65000 links", and named no path.

## Cause

`EMLINK` counted as an error of the whole target.

## Fix

Each name beyond the limit is reported and skipped, and the import continues.

## Tests

`tests/reproducers/operator/import_aborts_at_link_limit.py` failed before the fix, and passes.

## Cost

None.
