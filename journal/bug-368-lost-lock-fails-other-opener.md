# Bug 368: a process that held no lock gets `EIO` after the holder has closed its file

Status: open.

## Found by

An independent tester (a model).

## Symptom

Its writes to an unrelated file failed, because it had the locked file open too.

## Cause

FUSE does not relate a handle to a descriptor. So once the opener has closed the file or exited, each process
with any descriptor of it counts as a holder.

## Failed attempts

A process counted only if it and its ancestors had more open file descriptions of the file than they had
opened themselves. That let a real holder write, which is [bug
514](bug-514-lost-lock-holder-overwrites-file.md), and the script still failed in one of three runs. It was
undone.

## Tests

`tests/reproducers/sharing/close_of_lost_lock_fails_other_process.py` is an expected failure.
