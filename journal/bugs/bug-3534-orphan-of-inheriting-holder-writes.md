# Bug 3534: the orphan of a process that has inherited a lost lock overwrites saved data

Status: fixed. It was a remainder of [bug 3520](bug-3520-orphan-of-lost-lock-holder-writes.md).

Found by an independent tester (a model).

## Symptom

A supervisor locks a file and forks a worker, which starts a background job. The supervisor reopens the file, or the worker is in another session. The job gets no `EIO`.

## Cause

While the opener has any descriptor of the file, `LostLockCheck::list_ancestors` considers no other former ancestor. That descriptor can have another handle, and the
opener can be outside the orphan's group.

## Fix

The opener stands for the other holders only if the orphan has started before the open. Otherwise each process of the orphan's group or session is examined.

## Tests

`tests/reproducers/sharing/orphan_of_inheriting_lock_holder_writes.py`

## Cost

While a handle with a lost lock is open, each change by a later orphan waits for a scan of its group or session.
