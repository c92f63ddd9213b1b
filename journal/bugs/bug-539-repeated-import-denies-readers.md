# Bug 539: a repeated `import` closes a directory for a moment

Status: fixed.

Found by an independent tester (a model).

## Symptom

The owner got `EACCES` while a directory changed from mode 0755 to 0775.

## Cause

`TargetWriter::replace_access` set the mode to 0 while it changed the owner and the extended attributes.

## Fix

One mutation changes the owner, the group, the mode and the ACL. While the other attributes change, the readers of
both states keep their access.

## Tests

`tests/reproducers/operator/repeated_import_denies_readers.py` failed before the fix, and passed in one run with
it.

## Cost

None.
