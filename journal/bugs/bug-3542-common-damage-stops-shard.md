# Bug 3542: metadata that is damaged on all replicas stops the whole shard

Status: open.

The known issues of 0.4.0 listed it without a number.

## Symptom

One directory entry is unreadable on every replica. After a lookup of it, calls on the shard's other directories wait too.

## Cause

A store whose read needs a damaged page stops, and so does each next leader's; see [the repair of damage](../damage-repair.md). This exceeds the fault limits,
and the shard keeps its files.

## Attempts

None was built. A page is read synchronously, also in the middle of a commit and by the collection of orphans and leases, so failing only its call needs an
error path in each of those. Recording the request that stopped the process, and refusing it afterwards, was rejected: each new call that needs the page would still
restart a server, and a saved epoch cannot be refused.

## Tests

`CommonDamage.LeavesTheOtherDirectoriesOfTheShardUsable` is an expected failure.

## Cost

None.
