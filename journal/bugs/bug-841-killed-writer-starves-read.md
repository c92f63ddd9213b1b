# Bug 841: a killed writer starves the reads of a growing file

Status: fixed.

Found by an independent tester (a model).

## Symptom

Another mount kept appending to a file. On this mount, one process read its end and two wrote there. A writer through `O_RDWR` was
killed while it waited for the inode's lock. It survived `SIGKILL` for over 20 s, no read returned, and each remote append took over
1 s. That broke X1 and X40.

## Cause

The holder of the inode's lock, such as a direct write, slept on the reader's fill. `follow_killed_write` found the killed thread.
Linux 7.3 shows its `wchan` as `fuse_file_write_iter`, so `may_zero_gap` took it for the holder. The fill then polled for at least
100 ms. Meanwhile the appender got the lease, and its extension restarted that wait.

## Fix

A killed thread that sleeps directly in `fuse_file_write_iter` or `fuse_cache_write_iter` counts as waiting for the lock. By Linux
commit 34b5c4a6e4fb, a write zeroes its gap in `truncate_pagecache_range`, and so sleeps on a fill in another function.

## Tests

`tests/reproducers/programs/killed_writer_starves_read.py` failed 4 of 4 runs without the fix, and passes with it.

## Cost

One more read of `wchan` per killed writer.
