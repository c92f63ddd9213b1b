# Bug 510: a shell that held no lock gets `EIO` after another process has lost one

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

After `exec 9<` of the lock file, it could not create another file.

## Cause and fix

See [bug 368](bug-368-lost-lock-fails-other-opener.md).

## Tests

`tests/reproducers/sharing/lost_lock_fails_shell_with_own_descriptor.py` was an expected failure, and passed in one
run with the fix.

## Cost

That of bug 368.
