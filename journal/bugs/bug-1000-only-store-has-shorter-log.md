# Bug 1000: a shard has no leader if its only store has the shortest log

Status: fixed.

Found by an independent tester (a model).

## Symptom

The manifests of two of three stopped replicas were damaged. The shard then had no leader, and no log line said why.

## Cause

A replica that loses its store [keeps its log](../damage-repair.md), and refuses its vote to a shorter one. But it could not campaign itself.

## Fix

It campaigns after 3 s without a leader, sends its log to a member with a store, and hands over without waiting for a commit.
Granting the vote instead would lose the entries that only those two had committed. If no store is recent enough, it logs that.

## Tests

`RaftRecovery.OnlyMemberWithAStoreCatchesUpFromTheLogsOfTheOthers` failed before the fix.
