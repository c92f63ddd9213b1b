# Bug 3902: a copy from a repaired leader has no mark, and erases the reference

Status: fixed. It was a gap in the fix of [bug 3890](bug-3890-suspect-copy-passes-the-reference.md).

Found by a reviewer (a model), by reading. A unit test shows it; it was not run on real servers.

## Symptom

The reference of a shard is behind the log ([limit 3893](bug-3893-outdated-reference-never-catches-up.md)), and the marked copy loses its disk. The repaired store refills it. The new copy leads, and
overwrites the reference, whose store is deleted. All replicas then lack the records that 0.4.0 has dropped.

By the same reading, each restarted transfer from a marked leader left its partial store in `damaged/`.

## Cause

Only a marked leader marked its copies, and it did so with the first chunk.

## Fix

A repaired leader marks a copy too, if a follower that needs a snapshot is a reference or has not reported its origin. The receiver sets the mark with the last chunk, before the record that makes its store usable.

## Tests

`RaftDamageWithWrongCopy.CopyOfTheOldRepairOverwritesNoReference` loses the reference without the fix.

## Cost

That shard stays in the state of limit 3893. A copy that ends just after an election can be marked in a shard without a reference, and then stays listed until an operator accepts it.

## Review

A developer (a model), which had not written the fix, read it. It took a missing mark beside an absent reference for a case of bug 3880. A tester showed that gap, which is
[bug 3950](bug-3950-copy-beside-absent-reference-erases-it.md). The review found no other defect.

The mark is durable before the store's record, and a crash between the two only retires a partial store.
The receiver does not count as a reference, because the start of its transfer clears `has_own_store`. Earlier releases ignore the field.

A copy gets no mark while the reference can still catch up from the log. If the reference fails again before the leader marks that copy, the copy can overwrite it. That is the third case of
[bug 3880](bug-3880-wrong-copy-without-evidence.md). Counting every follower of unknown origin would mark copies for good in shards without a reference.
