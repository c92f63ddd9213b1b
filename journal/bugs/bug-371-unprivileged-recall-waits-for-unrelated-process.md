# Bug 371: without root, long system calls elsewhere block a recall

Status: unreachable.

Found by an independent tester (a model).

## Symptom

A recall waited for a process that had listed a directory and then only changed a `memfd`.

## Cause

The fix of bugs 95 and 296 reads the thread's kernel stack, which needs root.

## Fix

None. Starting the wait in the background, as for [bug 370](bug-370-idle-priority-process-blocks-recall.md), did not help:
the sampler never sees this thread in user mode. `/proc/TID/syscall` shows only "running", and `ptrace` would interrupt
its call. A limit on CPU time is no proof; see bug 95.

## Tests

`tests/reproducers/mount/unprivileged_recall_waits_for_unrelated_process.py` is an expected failure.

## Resolution

What remained needs a hidden caller or a daemon without root. Both are [refused](../root-only-daemon.md), and
`tests/cluster/test_refused_callers.py` replaces the tests that used them.
