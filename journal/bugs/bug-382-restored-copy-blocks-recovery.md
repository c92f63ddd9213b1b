# Bug 382: a restored copy blocks the recovery of an idle mount while an edge is down

Status: fixed.

An independent tester (a model) found it while testing the fix of bug 303. The original waited for the third edge.

The edges discarded a log without epochs at once, and so no longer reported it as complete. They now retain it like
any other, and forget it beyond their limit on the number of logs. There is no further cost.

`tests/reproducers/operator/restored_copy_blocks_recovery_of_idle_mount.py` failed before the fix, and passes.
