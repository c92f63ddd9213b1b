# Bug 379: a lock call ignores its timeout during a cut

Status: fixed.

Found by an independent tester (a model).

## Symptom

`flock -w 1` blocked while the file's last writer was cut off. The first fix of bug 364 caused it, and so brought
back bug 305.

## Cause

After the grant, the call waited for the file's lease to confirm the size, and no handled signal ended that wait.

## Fix

Deleting the wait failed: it caused bugs 502 and 503. An unlock after a signal could not restore a shared lock that the call had
upgraded. The lock is now [provisional](bug-517-lock-waiter-counts-as-holder.md) during the wait. After 500 ms, a
handled signal removes it and gives `EINTR`, and the earlier locks stay.

## Tests

`tests/reproducers/programs/lock_timeout_ignored_after_grant.py` failed before the fix, and passed in one run with
it. The scripts of bugs 65, 305 and 364 passed too. `test_a_signal_undoes_an_upgrade_that_waits_for_the_size`
timed out without provisional locks, and passes.

## Cost

A nonblocking lock call can give `EINTR` during that wait.
