# Bug 379: a lock call ignores its timeout during a cut

Status: fixed.

Found by an independent tester (a model).

## Symptom

`flock -w 1` blocked while the file's last writer was cut off. The first fix of bug 364 caused it, and so brought
back bug 305.

## Cause

After the grant, the call waited for the file's lease to confirm the size, and no handled signal ended that wait.

## Fix

The wait is deleted. Since the fix of bug 52, an extension returns only after each kernel with the file open has
the new size.

## Tests

`tests/reproducers/programs/lock_timeout_ignored_after_grant.py` failed before the fix, and passed in one run with
it. The scripts of bugs 65, 305 and 364 passed too.

## Cost

None.
