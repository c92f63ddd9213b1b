# Bug 3947: during an upgrade, the log of an old server without a store is overwritten

Status: fixed. It was the remainder of [bug 3685](bug-3685-lost-log-beside-lost-store-loses-saved-data.md), and release 0.4.0 has it.

Found by a developer (a model), by reading. A unit test shows it; it was not run on real servers.

## Symptom

As in bug 3685, but the server without a store runs an earlier release. The shard starts without saved data that only the log of that server has.

## Cause

That release reports no position without a store, and its log counted as complete and empty.

## Fix

Beside a retired log, a member that reports no position counts as one that has lost entries. The shard waits until the retired log moves back, or that server is upgraded.

## Tests

`RaftRecoveryWithoutALogAndAStore.UnreportedLogOfAnEarlierReleaseIsAwaited` fails without the fix.

## Cost

Such a shard waits even if the third replica is current. Members of earlier releases do not apply the rule, so two of them can still elect a leader.
