# Bug 89: false errors after a move, after many terms, and at the limits of a path check

Status: fixed.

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

The limits of a path check bound one task, and no longer decide its answer:

- A walk that has read 32 MiB treats the next ancestor like one of another shard, and sends its own shard a `SearchCheckRequest`.
- The limit of 2,048 such hops only ended a cycle. Brent's algorithm now detects one, from that hop on.
- After a denial, the client names the entry through which it found the object. The directory's shard reads that entry instead of searching all leased names.

## Tests

`Restore.ClientContinuesAfterMissingManyTerms` failed on 0.2.0 and passed with the fix.
`DeepDirectory.IsCheckedForARestrictedCredentialBeyondTheLimitOfOneWalk` was an expected failure.
`SearchOnlyDirectory.LookupSucceedsWithMoreLeasedNamesThanOneWalkVisits` covers the named entry.

## Cost

About 40 bytes per election, for good.
