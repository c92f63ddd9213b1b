# Bug 288: a repeated `import` gave a user's directory to root

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

After the removal of an ACL entry and of a file, the copy stayed with owner 0 and mode 0700.

## Cause

A regression of the fix for [bug 37](bug-037-import-opens-directory-early.md), which took every change of
an ACL for one that admits a new reader.

## Fix

The effective entries of both ACLs are compared. A restricted directory also keeps an unchanged owner.

## Tests

`tests/reproducers/operator/repeated_import_locks_out_owner.py` passes (one run). So does
`test_only_an_acl_that_admits_a_new_reader_is_withheld` in `tests/cluster/test_import.py`.

## Cost

None.
