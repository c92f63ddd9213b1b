# Bug 3641: two daemons of one mount point overwrite each other's revocations

Status: fixed.

Found by an independent tester (a model) who read the fix of [bug 3075](bug-3075-remount-fails-while-container-runs.md). No release had it.

## Symptom

The file `revocations` could lose an id, so the next mount would trust a revoked server until another one sent the list.

## Cause

Each daemon replaced the file with the ids that it knew.

## Fix

A writer locks the current file, and adds its stored ids to its own.

## Tests

`StateDirectoryTest.KeepsTheRevocationsOfConcurrentDaemons`. Without the fix, the file kept 3 of 12 ids in each of ten runs.

## Cost

The first revocation writes the file twice. A daemon that is stopped while it has the lock delays the other's write.
