# Bug 3885: the log of a replica without a store is overwritten, although it has the only copy

Status: fixed. It was a remainder of [bug 3685](bug-3685-lost-log-beside-lost-store-loses-saved-data.md), and release 0.4.0 has it.

Found by an independent tester (a model).

## Symptom

One of three replicas misses a save, and the store of the second does not open. The log of the third ends with zeros. The shard becomes healthy without the file,
although the second log has it. This exceeds the fault limits.

## Cause

Only a member that knew of its own lost entries required the position of a log without a store. Zeros at the end look like a torn write.

## Fix

Every starting member requires that position, as it does that of any other log.

## Tests

`tests/reproducers/faults/zeroed_log_tail_and_damaged_store_lose_saved_file.py` and `RaftRecoveryWithAnOutdatedMember.LogWithoutAStoreBesideATruncatedLogIsPassedOn`, which fails without the fix.
The case with an empty disk passed before too, because that member does not vote.

## Cost

If the longest log of a restarted shard has no store, the shard starts 3 s later, when that member campaigns and passes the log on.
