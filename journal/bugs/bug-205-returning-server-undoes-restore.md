# Bug 205: a server that returns after a restore erases later saves

Status: fixed, except for the limit in the [known issues](../../docs/known-issues.md).

Found by an independent tester (a model).

## Symptom

A server that was added after the backup booted after the restore, led the shard, and replaced the
other replicas. All files saved since were lost.

## Cause

Servers compared only terms, log indexes and map versions. Those repeat after a restore, and in a
new file system.

## Fix

Each leader of the root shard adds a random id to the map, with the version from which it applies.
Two maps have diverged if the newer one has another id at the version of the older one. Servers then
ignore each other's maps and Raft messages, and log the cause. The excluded server keeps its data. A
mount that got its first map from it takes that of the root shard.

Each replica's directory has a copy of the map. A server starts with the newest of its maps, and refuses to start if two
have diverged. The map keeps 128 ids, and all that a member may still need. A disk whose id was dropped counts as diverged.

A map of a release before 0.3.0 has no id. It has diverged if the newer map lacks one of its added servers or removals, or has
another address for an added server. No release undoes those.

## Rejected options

Random terms: a generation leaves only 24 bits for the term, and a foreign log with a higher term
would win elections.

## Tests

`tests/reproducers/operator/returning_server_undoes_restore.py` passes.
`MapHistory.DivergesOnlyAfterARestoreOrInAnotherFileSystem` covers the comparison, and
`MapHistory.ServerRejoinsAfterMoreElectionsThanTheMapNormallyRecords` a member that was down.
`test_server_refuses_a_replica_of_an_abandoned_history` failed without the copies, and passes.
`MapHistory.OfAnOlderReleaseDivergesIfItsServersDiffer` covers the maps without an id. In one run with real servers, a restored and
upgraded cluster accepted the Raft messages of such a server as those of the member with its id, although no file was lost.
With the comparison it ignored them.

## Cost

Each election of shard 0 creates a map version, and a file write for each replica. The map grows to about 2 KiB, and by
16 bytes per election while a member is down. A copy of one disk from over 126 elections ago must be emptied.

## Histories without an id

A history that only releases before 0.3.0 have continued has no origin, and its map can equal that of a member that was down during the upgrade.
[`epochfs restore`](../cluster-ids.md) gives the restored cluster another cluster id, which excludes such a disk.
`MapHistory.OfAnOlderReleaseDivergesFromARestoredOne` was an expected failure, and passes with that id.

## Test of what remains

That of [bug 102](bug-102-restore-after-edge-replacement.md#test-of-what-remains), for a copy without a plan.
