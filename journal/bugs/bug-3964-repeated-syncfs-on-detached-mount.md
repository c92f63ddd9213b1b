# Bug 3964: on a detached mount, repeated concurrent calls of `syncfs` share one error

Status: fixed. It was the remainder of [bug 3840](bug-3840-failed-fork-hides-discard.md).

Found by a developer (a model).

## Symptom

On Linux 6.12, after `umount -l` and a discard, six processes each got an error from `syncfs`. When they repeated the call together, most succeeded.

## Cause

The daemon found no path to its `ErrorFile`, and had only one unanswered write-back to fail instead.

## Fix

It then also searches the descriptors and working directories of the threads that are in `syncfs`.

## What remains

A file handle needs an open directory of the mount. So callers that have only regular files open keep the bug, as a case of [bug 3463](bug-3463-shared-descriptor-hides-discard.md). By the code, so do 32-bit callers.

## Tests

`tests/reproducers/kernels/concurrent_syncfs_hides_discard.py --detached --repeat` fails without the fix on Linux 6.12. With `--file` too, it is an expected failure.

## Cost

On a detached mount, each failed save reads the system call of every thread.
