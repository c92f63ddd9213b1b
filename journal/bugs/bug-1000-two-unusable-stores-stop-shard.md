# Bug 1000: two stores that do not open stop a shard, without a message

Status: open.

Found by an independent tester (a model).

## Symptom

Two of three replicas have a damaged `MANIFEST` and an intact log. The third is intact, but its log is shorter, as after
stopping the servers in turn. The shard gets no leader, and no log line gives a reason or an action. A damaged
`MANIFEST` on one server and a damaged last log segment on another had the same effect.

This exceeds the fault limits, but every change still exists. docs/damage.md says that such a replica rebuilds its store,
and that a shard which does not start logs why. Release 0.3.0 instead starts without the last saved file.

## Tests

`tests/reproducers/faults/two_unusable_stores_stop_shard.py` showed it in 2 of 2 runs. The control passed in 2 of 2.
