# Bug 349: the lock of an open file description outlives its close

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A lock was refused although its previous holder had closed the file.

## Cause

Only RELEASE removes such a lock, and the kernel sends that after the read-ahead of the handle.

## Fix

`close` cancels that read-ahead, as for `flock`, while another owner on the mount has an `fcntl` lock on the
file. So does the `close` of a read-write descriptor of a program.

## Tests

`tests/reproducers/programs/ofd_lock_outlives_close.py` showed the bug for the tester, and passed with the fix
(one run).

## Cost

Such a `close` waits for a helper thread.
