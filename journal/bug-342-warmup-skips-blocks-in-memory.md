# Bug 342: `warmup` leaves blocks that are in memory out of the disk cache

Status: open.

An independent tester (a model) found it while testing the fix of bug 87. It succeeds, and a remount downloads the tree
again. 0.2.0 has the bug too.

The cause, read from the code: blocks that are still in memory are not written to the disk cache again.

No fix has been attempted yet. `tests/reproducers/operator/warmup_skips_blocks_in_memory.py` is an expected failure.
