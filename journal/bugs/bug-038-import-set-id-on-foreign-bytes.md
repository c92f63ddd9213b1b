# Bug 38: `import` made a user's bytes set-user-ID root

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

A member of the group wrote to the unfinished copy of a file with mode 04775.

## Cause

The copy had its owner and write permissions from the start, and got its set-id bits at the end.

## Fix

An unfinished privileged file belongs to root, and nobody else can write it. One mutation then sets its
owner, mode and ACL.

## Tests

`tests/reproducers/permissions/import_sets_set_id_on_modified_file.py` passes (one run).
`test_unfinished_import_grants_no_access_early` in `tests/cluster/test_import.py` fails on 0.2.0 and
passes now.

## Cost

None.
