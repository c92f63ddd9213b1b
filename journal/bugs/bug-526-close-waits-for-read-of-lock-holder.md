# Bug 526: a child's `close` waits for a read of its parent, which holds a lock

Status: unreachable.

## Found by

An independent tester (a model).

## Symptom

During a cut, a process with an `fcntl` lock and a blocked read could not start a program.

## Cause

Since the fix of bug 349, `close` waits for the reads of its handle while another owner has a lock. FUSE does
not say whether that owner is the open file description.

## Fix

A thread that sleeps in a read or a page fault keeps its handle open, so no RELEASE can follow that `close`. The
daemon inspects the threads of the waiting reads every 20 ms, and ends the wait if it finds one.

## What remains

If the reader is hidden from the daemon, the `close` takes 2 s, or with a `flock` waits for the read. If a read-ahead of
one page takes longer than those 2 s, bug 349 could recur: [bug 3532](bug-3532-ofd-lock-outlives-close-beside-page-prefetch.md).

## Tests

`tests/reproducers/programs/close_in_child_waits_for_read_of_lock_holder.py` showed the bug for the tester,
and passed with the fix. `test_a_close_of_a_locked_file_waits_for_no_blocked_read` failed with only the timeout, and
passes. Its hidden case is an expected failure.

## Cost

None.

## Resolution

What remained needs a hidden caller or a daemon without root. Both are [refused](../root-only-daemon.md), and
`tests/cluster/test_refused_callers.py` replaces the tests that used them.
