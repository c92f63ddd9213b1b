# Bug 370: an idle-priority process that used the mount blocks a recall

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

On a busy CPU, a recall of an unrelated file waited 16 to 20 s for a process that had once listed a directory.

## Cause

The recall waits until each thread that received a reply has slept or returned to user mode, and that thread got no
CPU.

## Fix

That of [bug 356](bug-356-low-priority-process-expires-session.md), with the same limits.

## Tests

`tests/reproducers/mount/idle_priority_process_blocks_recall.py` failed before the fix, and passed in one run with
it.
