# Bug 371: without root, long system calls elsewhere block a recall

Status: open.

Found by an independent tester (a model).

## Symptom

A recall waited for a process that had listed a directory and then only changed a `memfd`.

## Cause

The fix of bugs 95 and 296 reads the thread's kernel stack, which needs root.

## Fix

None tried.

## Tests

`tests/reproducers/mount/unprivileged_recall_waits_for_unrelated_process.py` is an expected failure.
