# Bug 1000: two stores that do not open stop a shard, without a message

Status: fixed.

Found by an independent tester (a model).

## Symptom

Two of three replicas have a damaged `MANIFEST` and an intact log. The third is intact, but its log is shorter, as after
stopping the servers in turn. The shard gets no leader, and no log line gives a reason or an action. A damaged
`MANIFEST` on one server and a damaged last log segment on another had the same effect.

This exceeds the fault limits, but every change still exists. docs/damage.md says that such a replica rebuilds its store,
and that a shard which does not start logs why. Release 0.3.0 instead starts without the last saved file.

## Cause

A replica that loses its store [keeps its log](../damage-repair.md), and refuses its vote to a shorter one. But it could not campaign itself.

## Fix

It campaigns after 3 s without a leader, sends its log to a member with a store, and hands over without waiting for a commit.
Granting the vote instead would lose the entries that only those two had committed. If no store is recent enough, it logs that.

## Tests

`tests/reproducers/faults/two_unusable_stores_stop_shard.py` showed it in 2 of 2 runs. The control passed in 2 of 2.
It passes with the fix, as does `RaftRecovery.OnlyMemberWithAStoreCatchesUpFromTheLogsOfTheOthers`, which failed before.
