# Bug 453: a retiring edge gets no revocations

Status: fixed.

## Found by

An independent tester (a model), as a lead without a script.

## Symptom

It kept accepting a revoked credential.

## Cause

The root shard sent the list only to the current edges of each site.

## Fix

It also sends it to retiring ones.

## Tests

`Revocation.IsEnforcedByARetiringEdge`.

## Cost

None.
