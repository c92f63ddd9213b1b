# Bug 3041: ancestor outage makes sendfile miss append

Status: fixed, except for [bug 3482](bug-3482-sendfile-skips-unknown-append.md).

Found by an independent tester (a model), in 0.4.0.

## Symptom

While an ancestor's shard is down, `sendfile` on a restricted mount with a valid session gives a false end of file.

## Cause

The watcher may read the new size only after a check of its path, which waited for that shard. Since [bug 551](bug-551-outage-expires-restricted-watcher.md) it answers the update at a deadline, so the
append returned while its kernel had the old size.

## Fix

At that deadline the daemon first raises the kernel's size above 2^62 bytes, or by one page if the mount has the file open for writing ([bug 3481](bug-3481-append-exceeds-size-limit-in-outage.md)). `sendfile` and page faults then send a READ, which waits for the lease. The actual size
arrives under that lease, like the size after a truncation.

## Failed attempts

A deadline of 0.1 ms served as a stress test in the kernel model. The first version failed 8 of 60 resize seeds, 4 with a deadlock. It always raised the size to the same value,
which a running refresh cannot tell from no change, and applied the late reply without a lease. Waiting for that refresh ended sessions in 27 seeds. The final version passed all 60.

## Tests

`tests/reproducers/leads/ancestor_outage_makes_sendfile_miss_append.py`, and `AnAppendWhoseSizeIsUnreadableLeavesNoFalseEndOfFile` in the kernel model.

## Cost

During such an outage, `sendfile` waits like `read`. `FIONREAD` and `AT_STATX_DONT_SYNC` show the raised size.
