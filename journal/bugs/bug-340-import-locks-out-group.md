# Bug 340: a repeated `import` locks a group out of a directory

Status: fixed, except for a case that no POSIX ACL can express.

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

The smallest case proves it. The old ACL is `g:10:r-x,o::---`, and the new one adds `u:2:--x`. Both grant user 2 exactly `--x` as a member of
group 10, and nothing otherwise. `posix_acl_permission` in Linux 6.12's `fs/posix_acl.c` ends at a matching user entry, before it looks at groups.

| Interim ACL | Result |
|---|---|
| No entry for user 2 | As a member it can list new names, which the source forbids. Without `r`, all other members lose it. |
| `u:2:--x` | As a non-member it reaches old files that it never could (P3). |
| `u:2:---` | As a member it loses `--x` until the import ends. |

Only the last keeps P3. If the restriction outlasts the import, that names the directory and the remedy, and exits with 1.

## Tests

`tests/reproducers/operator/repeated_import_locks_out_group.py` passes.
`test_restricted_directory_withholds_only_new_permissions` asks the kernel for the permissions of twelve identities.
Six of its seven cases failed before the fix. It replaces a test that expected the mode 0700. An eighth case shows the limit, and is an
expected failure.

## Cost

None.
