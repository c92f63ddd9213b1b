# Bug 310: after a discard, another user lists a mount's 0700 root

Status: fixed.

Found by an independent tester (a model).

## Symptom

A descriptor that was opened during a lost `chmod 755` listed the restored names.

## Cause

The fix of [bug 31](bug-031-discard-exposes-subtree.md) cannot replace the node id of the root.

## Fix

The directory handles of the root are revoked instead.

## Tests

`tests/reproducers/permissions/discard_exposes_names_in_mount_root.py` passes.

## Cost

None.
