# Bug 401: a read gets EIO after a truncation from another PID namespace

Status: unreachable.

## Found

The kernel model, with seed 6000000564, after a change of the space accounting had shifted its timing. It was not
reproduced on a real kernel.

## Cause

A thread outside the daemon's PID namespace truncates a file and then writes to it, while another mount extends it.
The daemon learns that such a truncation has returned when the lock of the inode is free, but the write holds that
lock again and waits for a page. The truncation then looks stalled, so the fills beyond its size fail.

## Fix

The same happened to visible threads. Their state and system call now show that the call has returned.
Without a read-write descriptor, a fill of whole pages beyond the size succeeds too.

Seed 6007102957 showed the same error beside a stalled refresh that had already truncated the pages, and seed
1574 showed it for a write. With root, the stack of the refresh now shows that only its harmless invalidation
is left.

## Tests

`AFaultSucceedsAfterATruncationWhoseReturnWasNotObserved`.
`AFaultSucceedsAfterSuchATruncationFromAnotherPidNamespace` is the expected failure, and the random seeds
excuse exactly that refusal.

`AFaultSucceedsBesideARefreshThatStallsAfterItsTruncation` covers the refresh.

The first test fails without the check of the thread's state, and the last without `has_refresh_truncated`.

## Cost

None.

## What remains

Threads outside the daemon's PID namespace. `fuse_do_setattr` sends nothing after it has truncated the
pages, and `fuse_get_req` gives all such threads the id 0, so no later request proves that this one has
returned. A wrong guess would leave zeroed pages in the cache, so the error stays.

Without root, the error beside a stalled refresh stays too.

## Resolution

What remained needs a hidden caller or a daemon without root. Both are [refused](../root-only-daemon.md), and
`tests/cluster/test_refused_callers.py` replaces the tests that used them.
