# Bug 370: an idle-priority process that used the mount blocks a recall

Status: fixed.

Found by an independent tester (a model).

## Symptom

On a busy CPU, a recall of an unrelated file waited 16 to 20 s for a process that had once listed a directory.

## Cause

The recall waits until each thread that received a reply has slept or returned to user mode, and that thread got no
CPU.

## Fix

That of [bug 356](bug-356-low-priority-process-expires-session.md), which needs root. A daemon without root now waits
for each thread in the background, 200 to 400 ms after its reply. A later recall then need not.

## What remains

A thread that has had almost no CPU time since its reply still blocks the recall without root, and delays that background
wait for the others.

## Tests

`tests/reproducers/mount/idle_priority_process_blocks_recall.py` failed before the fix, and passed in one run with
it.
With `--unprivileged --late-priority` it failed without the background wait, and passed with it (one run each).
With `--unprivileged` alone it is an expected failure that depends on the load.

## Cost

Without root, up to five inspections of recent callers per second. Not timed.

## Resolution

A daemon without root is [refused](../root-only-daemon.md). A thread that is preempted inside a system call is part of bug 356.
