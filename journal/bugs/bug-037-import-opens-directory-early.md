# Bug 37: a repeated `import` opened a directory before its content was current

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

Another user read the old copy of a file that the source had tightened before it opened an ancestor.

## Cause

A directory got its new permissions before its entries were visited.

## Fix

A directory that admits a new reader first gets permissions that grant no more than its old and its new
ones. It gets the new ones after all sessions have committed. If a path beneath it failed, or the copy
has names that the source lacks, it stays restricted and is reported. A change of permissions is
committed before another session creates anything beneath it.

## Tests

`tests/reproducers/permissions/repeated_import_opens_directory_first.py` passes (one run).
`test_unfinished_import_grants_no_access_early` in `tests/cluster/test_import.py` fails on 0.2.0 and
passes now. `test_directory_is_not_opened_above_a_name_that_the_source_lacks` in
`tests/cluster/test_import.py` fails on 0.2.0 and passes now.

## Cost

A private directory whose owner, group or ACL changes is closed to all but root during the import. Each
changed directory costs a commit.
