# Bug 3545: `chown(path, -1, -1)` gives `EACCES` on a restricted mount

Status: fixed.

Found by an independent tester (a model), in 0.4.0, and repeated by a developer (a model).

## Symptom

The call failed for a file that the credential neither owns nor may write. It succeeds on ext4.

## Cause

Linux lets every user advance a file's change time that way. A restricted credential may change nothing of such a file.

## Fix

For such a file the daemon replies with the current attributes, and changes nothing. POSIX requires no new change time if both ids are -1. Permitting the change instead would give every reader an exclusive lease.
A call that would clear a set-id bit still fails, as on ext4.

## Tests

`tests/reproducers/permissions/empty_chown_gives_eacces_on_restricted_mount.py`

## Cost

None.
