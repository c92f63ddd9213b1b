# Bug 340: a repeated `import` locks a group out of a directory

Status: partly fixed.

## Found by

An independent tester (a model).

## Symptom

After one added ACL entry and one deleted source file, a group that always had access had none.

## Cause

A regression of the fix of bug 37: `make_interim_access` also removed existing readers.

## Fix

The interim ACL is the intersection of the old and the new permissions, also across a change of the owner or group.

## Limit

The import knows no group memberships. A user whom only one side names, with less than some group has, gets no more
than everybody has on the other side. No exact answer exists: an ACL entry of a user has fixed bits, but what that user had
before depends on its groups, which only its own machine knows. More bits could open the old entries to it.

## Tests

`tests/reproducers/operator/repeated_import_locks_out_group.py` passes.
`test_restricted_directory_withholds_only_new_permissions` asks the kernel for the permissions of twelve identities.
Six of its seven cases failed before the fix. It replaces a test that expected the mode 0700. An eighth case shows the limit, and is an
expected failure.

## Cost

None.
