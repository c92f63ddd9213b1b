# Bug 3893: a reference that falls behind a marked copy never catches up

Status: a limit. It is a cost of the fix of [bug 3683](bug-3683-copy-of-a-wrong-store-stays-wrong.md).

Found by an independent tester (a model).

## Symptom

The only reference of a shard is down between the mark of a copy and the first replacement, until the log has passed it. The shard then stays `degraded`, even if all stores are right.

## Cause

Only a snapshot can advance that replica, and both other stores may lack records. The three stores are no longer at one index, so they cannot be compared.

## Attempts

Before bug 3683 the copy overwrote the reference, which lost the files if the copy was wrong. The leader now logs why it refuses, and the operator decides.

## Tests

`RaftDamageWithWrongCopy.CopyPrecedesTheOldRepairAndOverwritesNoReference` has the expected failure.
