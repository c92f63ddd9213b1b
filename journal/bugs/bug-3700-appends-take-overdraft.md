# Bug 3700: appends take the overdraft of mapped stores, which are then discarded

Status: fixed.

Found by an independent tester (a model). Its script also fails on 0.4.0.

## Symptom

On a full file system, processes store to holes through mappings while others on the mount append. The stores are discarded, `fsync` fails, and the mount needs `recover`.
The appends had written 7 to 8 MiB beyond the capacity.

## Cause

The shard adds the overdraft for a write-back to the session's one grant. Any waiting write could charge it before the write-back ran again. The write-back repeated its request until
both the overdraft and the credit were used.

## Fix

An operation that repeats its request *claims* its cost until it evaluates the reply. Only costs that may overdraw can use the space that a write-back has claimed, and
other requests ask for that much more. A claim also ends when its operation waits for a lease, which can take as long as a partition.

## Tests

`tests/reproducers/core/appends_take_overdraft_of_mapped_stores.py` failed in 3 of 3 runs without the fix.

## Cost

On a full file system, a write can be refused for space that a waiting write-back needs. No message changes.
