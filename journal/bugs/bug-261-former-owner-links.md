# Bug 261: a former owner links root's set-user-ID file

Status: fixed.

Found by an independent tester (a model).

## Symptom

`linkat` of an earlier `O_PATH` descriptor succeeded after another mount's `chown`.

## Cause

`may_linkat` uses the kernel's copy of the owner, and LINK rechecked only the parent.

## Fix

LINK repeats that check; see [bug 35](bug-035-rename-moves-unwritable-directory.md).

## Tests

`tests/reproducers/mount/former_owner_links_protected_file.py` passes.

## Cost

None.
