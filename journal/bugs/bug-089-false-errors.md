# Bug 89: false errors after a move, after many terms, and at the limits of a path check

Status: partly fixed.

## Found by

An audit of this journal (by a model).

## Symptom

An open file could get `ESTALE` after a move of its session. A mount that had missed 65,536 terms failed for
good. A path check beyond its limits gives `EACCES`.

## Cause

A new session had no lease on open files. A shard erased the records of old terms, and treated an unknown
position as lost.

## Fix

The fix of bug 61 covers every new session; the race with a move was not reproduced. A shard keeps the record
of every term.

## What remains

The limits of a path check, about 100,000 ancestors or 130,000 separately leased names, bound the work that
one client can cause in a task. Removing them needs a check that continues across tasks, which was not
attempted. `DeepDirectory.IsDeniedToARestrictedCredentialBeyondTheLimitOfOneWalk` has it as an expected failure.

## Tests

`Restore.ClientContinuesAfterMissingManyTerms` failed on 0.2.0 and passed with the fix.

## Cost

About 40 bytes per election, for good.
