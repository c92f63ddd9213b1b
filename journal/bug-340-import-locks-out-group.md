# Bug 340: a repeated `import` locks a group out of a directory

Status: open.

An independent tester (a model) found it while testing the fix of bug 288. After one added ACL entry and one deleted
source file, a group that always had access has none. 0.2.0 keeps it.

The cause, read from the code: `make_interim_access` also removes existing readers. The fix of bug 37 stays, because
that leak is worse.

No fix has been attempted yet. `tests/reproducers/operator/repeated_import_locks_out_group.py` is an expected failure.
