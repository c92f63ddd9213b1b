# Bug 393: an unreachable watcher of a file blocks its siblings

Status: open.

Found by an independent tester (a model).

## Symptom

An append waits for a cut watcher, and a third mount looks up that file. A creation in its directory and a read of a
sibling then wait too, until the watcher expires.

## Cause

The recall of the file waits for the append, which is new with the fix of bug 52. The third mount received no recall
of the directory, so the creation apparently queues on the shard behind the lookup's request, which also claims the
names that the lookup has leased.

## Attempts

None was built. A waiter could stop claiming its ranges without a conflict, but the order of claims is what lets the
oldest operation complete. `AcquireScheduler::update_claims` does claim every required range. But without that claim, the
creation would recall the directory from the third mount. That expiry queues for the lock which the lookup holds, and the
read of the sibling queues behind it, as in bug 109.

## Tests

`tests/reproducers/programs/dead_follower_blocks_sibling_files.py` is an expected failure.
