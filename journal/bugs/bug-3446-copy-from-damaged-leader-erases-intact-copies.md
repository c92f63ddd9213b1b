# Bug 3446: one damaged block on one of three replicas loses saved data, after two outages

Status: fixed.

Found by an independent tester (a model).

## Symptom

A lagging replica copies the store of a leader that has an undetected damaged block, while the third replica is down. The two continue with the hole. The third returns
with the only intact block, but is too far behind to supply it, or has been replaced and erases its store.

## Cause

A repair takes keys only from a replica that the log continues. The finished copy restored the majority, so the log and the membership passed the third replica.

## Fix

The leader sends the end of a copy only once its own damaged keys are repaired, or no present replica can supply them. Without the copy there is no majority, so the third
replica stays current. If the shard commits without the copy, a majority is current, and one of its stores is intact. `declare-lost` ends the wait.

Taking the key from an outdated store was rejected: nothing shows that it is unchanged since then.

## Tests

`tests/reproducers/core/copy_from_damaged_leader_erases_intact_copies.py`, also with `--no-spare`, and `RaftDamageDuringCopy`. The tester's script required the shard to continue
while the third replica was down. It now only gives it the time to do so.

## Cost

Availability: with one replica damaged, one behind the log and one down, the shard waits for the last.
