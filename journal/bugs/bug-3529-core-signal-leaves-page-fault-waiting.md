# Bug 3529: `SIGQUIT` does not end a page fault that waits

Status: fixed, except for [bug 3530](bug-3530-core-signal-beside-other-reader.md).

Found by an independent tester (a model).

## Symptom

During a cut, a page fault or `sendfile` outlasted `SIGQUIT` until the link returned.

## Cause

The thread sleeps on a page of its read-ahead, for which the kernel sends no INTERRUPT. Only `SIGKILL` ends that sleep, and a signal that dumps core is not turned into one.

## Fix

Each second, the daemon fails the waiting page fills of threads that have a fatal signal. The thread then requests the page itself, and that request is interrupted.

## Tests

`tests/reproducers/faults/core_signal_leaves_page_fault_waiting.py`.

## Cost

One read of `/proc` per second for each thread with a waiting fill. A page fault then ends its process with `SIGBUS`, which Linux delivers first.
