# Bug 379: a lock call ignores its timeout during a cut

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

`flock -w 1` blocked while the file's last writer was cut off. The first fix of bug 364 caused it, and so brought
back bug 305.

## Cause

After the grant, the call waited for the file's lease to confirm the size, and no handled signal ended that wait.

## Fix

Deleting the wait failed: it caused bugs 502 and 503. After 500 ms, a handled signal now unlocks the range and
gives `EINTR`. If the range already had a lock of this mount, an unlock might not restore it, so the call still
waits.

## Tests

`tests/reproducers/programs/lock_timeout_ignored_after_grant.py` failed before the fix, and passed in one run with
it. The scripts of bugs 65, 305 and 364 passed too.

## Cost

A nonblocking lock call can give `EINTR` during that wait.
