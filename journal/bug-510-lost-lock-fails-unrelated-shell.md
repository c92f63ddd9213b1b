# Bug 510: a shell that held no lock gets `EIO` after another process has lost one

Status: open.

## Found by

An independent tester (a model).

## Symptom

After `exec 9<` of the lock file, it could not create another file.

## Cause and failed attempts

See [bug 368](bug-368-lost-lock-fails-other-opener.md).

## Tests

`tests/reproducers/sharing/lost_lock_fails_shell_with_own_descriptor.py` is an expected failure.
