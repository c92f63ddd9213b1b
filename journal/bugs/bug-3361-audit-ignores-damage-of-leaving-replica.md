# Bug 3361: the simulator's audit does not wait for the repair of a leaving replica

Status: fixed. The checker was wrong.

Found by an independent tester (a model), in 40,000 new seeds of `simulate`.

## Symptom

At edc627d0, the final `fsck` of seeds 7100056 and 7114381 reports a damaged replica.

## Cause

The report was true. The simulator had damaged a replica on a server that was being drained. Before its `fsck`, the audit waits until the scrub has repaired all damage, but it looked only at the
intended servers of a shard. `fsck` also reads the leaving ones. In both seeds, the replica was repaired once `fsck` had found the damage.

## Fix

`StoreDamager::check_repairs` also requires the repair of a leaving replica, until its group has removed it. That is stricter than before. With this change on edc627d0, both seeds pass.

Seed 3466702 of 0.4.1 then had a removed replica that the next placement kept. So the audit now skips such a replica only while a destination of its shard is down.

## Tests

`StoreDamager.WaitsForTheRepairOfALeavingReplica`

## Cost

None. Only a test changed.
