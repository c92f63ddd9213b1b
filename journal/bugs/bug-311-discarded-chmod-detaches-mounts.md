# Bug 311: a discarded `chmod` that only tightened detaches the mounts beneath it

Status: fixed.

Found by an independent tester (a model).

## Symptom

A tmpfs, a socket and a lock beneath the directory were gone after `recover`. No release has this
bug.

## Cause

The first fix of [bug 31](bug-031-discard-exposes-subtree.md) revoked a subtree for any lost change
of its permissions.

## Fix

`AccessGrantLog` records the mutations that loosen or move a directory, and only those revoke its
subtree. Each file that is open with `O_RDWR` is revoked after any lost change of permissions,
because a store to its mapping could rely on a lost tightening.

## Tests

`tests/reproducers/permissions/discarded_chmod_detaches_mounts_beneath.py` passes.

## Cost

A lost loosening or move still has those effects.
