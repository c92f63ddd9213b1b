# Bug 3641: two daemons of one mount point overwrite each other's revocations

Status: fixed.

Found by an independent tester (a model) who read the fix of [bug 3075](bug-3075-remount-fails-while-container-runs.md). No release had it.

## Symptom

The file `revocations` could lose an id, so the next mount would trust a revoked server until another one sent the list.

## Cause

Each daemon replaced the file with the ids that it knew.

## Fix

A writer locks a private `.lock` file beside the list, and adds the stored ids to its own. The first fix locked the list itself.
A reviewer (a model) noted that any user who may read it could then block a server's answers.

## Tests

`StateDirectoryTest.KeepsTheRevocationsOfConcurrentDaemons`. Without the fix, the file kept 3 of 12 ids in each of ten runs.
`AReaderOfTheRevocationsCannotBlockTheirWriter` fails with the first fix.

## Cost

A daemon that is stopped while it has the lock delays the other's write.
