# Bug 357: a waiter for a lock makes the daemon's memory grow

Status: fixed.

An independent tester (a model) found it, as a regression of the fix of [bug 33](bug-033-open-passes-closed-ancestor.md).

`RecalledAncestors` kept a record for each thread and recalled directory until no request waited. A wait for a file lock
no longer counts, and at most 65,536 such records are kept. A lost record only repeats a check.

`tests/reproducers/mount/lock_waiter_makes_daemon_exceed_memory_limit.py` passes, with 32 MiB after 300,000 threads.
There is no cost.
