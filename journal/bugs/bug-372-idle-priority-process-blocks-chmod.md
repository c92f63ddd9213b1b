# Bug 372: an idle-priority process blocks a local `chmod`

Status: fixed.

Found by an independent tester (a model).

## Symptom

The call took 9 to 20 s.

## Cause

See [bug 370](bug-370-idle-priority-process-blocks-recall.md).

## Tests

`tests/reproducers/mount/idle_priority_process_blocks_local_chmod.py` failed before the fix, and passed in one run
with it.
The fix without root, the remaining case and the variants of the script are those of bug 370.

## Cost

That of bug 370.

## Resolution

A daemon without root is [refused](../root-only-daemon.md). A thread that is preempted inside a system call is part of bug 356.
