# Bug 296: a process that allocates memory in long system calls blocks an unrelated recall

Status: fixed.

An independent tester (a model) found it while testing the fix of [bug 95](bug-095-kernel-bound-process.md). A process listed a
directory, and then alternated `fallocate` and `ftruncate` of a 1 GiB memfd. Another mount's write waited 12 to 23 s.

The proof by the kernel stack knew only calls that transfer data. It now also knows those that allocate, truncate, sync, map or
unmap, and `clone`. The list names the calls that are safe, so an unknown call causes a wait and never an early release. A thread
that spends nearly all its time in calls that resolve paths is therefore still awaited until it is sampled in user mode.

`tests/reproducers/mount/allocating_process_blocks_recall.py` failed 4 of 4 runs for its tester. With the fix, its six writes took
0.2 s each. There is no further cost.
