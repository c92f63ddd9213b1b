# Bug 3534: the orphan of a process that has inherited a lost lock overwrites saved data

Status: open. It is a remainder of [bug 3520](bug-3520-orphan-of-lost-lock-holder-writes.md). No fix was tried.

Found by an independent tester (a model).

## Symptom

A supervisor locks a file and forks a worker, which starts a background job. The supervisor reopens the file, or the worker is in another session. The job gets no `EIO`.

## Cause

While the opener has any descriptor of the file, `LostLockCheck::list_ancestors` considers no other former ancestor. That descriptor can have another handle, and the
opener can be outside the orphan's group. Examining each process of the group would cover it.

## Tests

`tests/reproducers/sharing/orphan_of_inheriting_lock_holder_writes.py` is the expected failure.
