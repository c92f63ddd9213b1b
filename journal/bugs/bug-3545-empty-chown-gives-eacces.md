# Bug 3545: `chown(path, -1, -1)` gives `EACCES` on a restricted mount

Status: a limit of restricted credentials.

Found by an independent tester (a model), in 0.4.0, and repeated by a developer (a model).

## Symptom

The call fails for a file that the credential neither owns nor may write. It succeeds on ext4.

## Cause

Linux lets every user advance a file's change time that way. A restricted credential may change nothing of such a file.

## Attempts

None was built. Success without a new change time would be another wrong answer. Permitting the change would give every reader an exclusive lease.

## Tests

`tests/reproducers/permissions/empty_chown_gives_eacces_on_restricted_mount.py` is an expected failure.

## Cost

None.
