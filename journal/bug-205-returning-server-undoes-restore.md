# Bug 205: a server that returns after a restore erases later saves

Status: partly fixed.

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

## Rejected options

Random terms: a generation leaves only 24 bits for the term, and a foreign log with a higher term
would win elections.

## Tests

`tests/reproducers/operator/returning_server_undoes_restore.py` passes.
`MapHistory.DivergesOnlyAfterARestoreOrInAnotherFileSystem` covers the comparison.

## Cost

Each election of shard 0 creates a map version. The map grows to 128 ids, about 2 KiB.

## Limit

The evidence is the server's `cluster-map` file, so a single copied `shard-N` directory is not
detected. Neither is a disk on which no leader of shard 0 of this release has been recorded since
the backup, or one from over 126 elections ago. The first id is kept, so another file system always
is.
