# Bug 656: a lost lock beside many descriptors blocks the mount

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

After an expiry with a lost `flock` and 2,000 dirty mappings, the mount had answered no call after 55 s. The
watchdog also started a process for each dirty file. Beside a lost lock, the writes of a process with 15,000
descriptors made the next session expire, at a lease of 3 s.

## Cause

Each mutation, page fill and write-back read every `fdinfo` of its process and of that process's ancestors on the event loop, once
for each lost lock.

## Fix

One scan of a process serves all lost locks. The event loop scans a process only if it has fewer than 256 threads and
descriptors. Otherwise the request waits for a scan on another thread. Requests share a scan that starts after their arrival, so
none misses a descriptor that its process has just received.

A write-back does not wait. If no fill or write of this session has verified its handles, it shares one scan of each
process with the other write-backs.

## What remains

That one scan for write-backs runs on the event loop, as does a scan for a mutation that is replayed in a new session.

While the daemon is stopped beyond its lease, the watchdog still starts a process for each dirty file. The kernel blocks
each invalidation until the daemon answers its write-back, and has no asynchronous form of it. With a limit on the
processes, the remaining files would keep serving expired pages.

## Tests

`tests/reproducers/programs/lost_lock_scan_expires_next_session.py` got `EIO` after 17 s before the fix, and passed in 1.8 s.
In `test_write_backs_share_one_descriptor_scan`, the daemon made 71,922 reads before the fix, and 1,986 with it. With 800 dirty
mappings, the tester's read took over 12 s before the fix, and 1.2 s with it.
`test_only_the_descriptor_of_a_lost_lock_makes_a_holder` covers both kinds of scan.
`test_the_watchdog_needs_no_process_for_each_dirty_file` is an expected failure.

## Cost

While a descriptor with a lost lock is open, each change by a large process still waits for a scan, and for the queued scans of
other large processes.

## Limit

In Linux 6.12, `fuse_reverse_inval_inode` (`fs/fuse/inode.c`) invalidates in the sender's thread, and `fuse_launder_folio`
(`fs/fuse/file.c`) waits there for the stopped daemon. So each dirty file needs its own thread, unless its write-back is failed,
which loses its stores.
