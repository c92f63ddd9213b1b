# Bug 368: a process that held no lock gets `EIO` after the holder has closed its file

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

Its writes to an unrelated file failed, because it had the locked file open too.

## Cause

Once the opener had closed the file or exited, each process with any descriptor of it counted as a holder.

## Fix

A process counts only if it and its ancestors have more open file descriptions of the file than they have
opened themselves. An opener that has closed a descriptor of its handle no longer accounts for it.

## Limit

FUSE does not relate a handle to a descriptor. A process whose own descriptor has no living opener, or that
has closed a duplicate of it, therefore still counts.

## Tests

`tests/reproducers/sharing/close_of_lost_lock_fails_other_process.py` showed the bug for the tester, and
passed with the fix (one run).

## Cost

None without a lost lock.
