# Bug 119: an operation never returns although its lease is valid

Status: fixed.

## Found by

The simulator, with seed 770006662.

## Symptom

One operation repeated two requests for ever.

## Cause

It listed a directory in two parts from snapshots. A directory has one snapshot at a time, so each part
replaced the other. A mount reads one part per operation.

## Fix

After nine snapshot requests, an operation takes the lease.

## Tests

`ListingBesideWriter.OneOperationCanReadSeveralParts` failed on 0.2.0 and passed with the fix. So did that
seed.

## Cost

None.
