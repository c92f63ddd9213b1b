# Bug 108: callers outside the daemon's PID namespace stall in a shared directory

Status: unreachable.

An independent tester (a model) showed it. Creates and unlinks stall for 19 s, despite `SIGKILL`.

By the tester's stack dumps, the permission check of a call that holds the directory's lock waits at the fence, which
only that lock can end. The daemon cannot see that the caller holds it.

The replies to such callers now give names no timeout, so a recall has none to expire. If a fence still blocks for 1 s
while only requests at fences wait, an unknown call passes it if no name is stale, and otherwise restarts once if its thread has an id.

`tests/reproducers/history/hidden_caller_stalls_in_shared_directory.py` passes: its longest call took 2.2 s.

That script still failed in about one run of eight, and once in CI. A trace showed a second cause: the notification of a
recall missed an inode whose FORGET was still queued. The fence for such a missing inode counted as one for stale names,
although its name had no timeout. It now does so only if a name with a timeout has yet to expire. Any other name needs a
LOOKUP, which updates the attributes. A hidden `rename` beside any fence or invalidation raised such a fence too, and stalled
a variant of the script in two of two runs. It now follows the same rule. Two tests of
`tests/kernel_model/recall_order_test.cpp` fail without these changes, and two show that a name with a timeout keeps its fence.

The cost is a LOOKUP for each name on each path of such a caller. Visible callers pay nothing.

The stall remains if a visible process has cached the directory's names, or while another request of the mount waits for
long. By the code, the rename of a directory that another kernel knows can cause it too. With `--visible-reader` the script shows the first case, as an expected failure. Restarting a hidden call there was tried and undone: all such threads have the id 0, so a
second restart reached the program as `ESTALE` in the kernel model.

A later tester (a model) confirmed the stall for renames of one directory on two mounts, with only hidden callers on one of them.
`tests/reproducers/history/hidden_directory_renames_stall.py` is an expected failure. By the code, there are two causes. The daemon's
own lookups give names a timeout, and `start_watcher_wait` raises a fence for stale names even if none has a timeout. Removing the
first cause alone failed: 3 of 3 runs still stalled. The second fence was left, because it also keeps lookups away from the dentry
that the waiting `rename` is about to move.

## Resolution

What remained needs a hidden caller or a daemon without root. Both are [refused](../root-only-daemon.md), and
`tests/cluster/test_refused_callers.py` replaces the tests that used them. `EACCES` ends such a call at once.
