# Bug 260: a former owner unlinks a file from a sticky directory

Status: fixed.

Found by an independent tester (a model).

## Symptom

Beside a local writer, the `unlink` succeeded after another mount's `chown` to root.

## Cause

The kernel kept the old owner, and the daemon repeated the sticky check only after a wait or for an
unconfirmed parent.

## Fix

It also does so whenever the kernel's copy of the child's permissions may differ; see [bug
35](bug-035-rename-moves-unwritable-directory.md).

## Tests

`tests/reproducers/mount/former_owner_unlinks_from_sticky_directory.py` passes.

## Cost

As for bug 35.
