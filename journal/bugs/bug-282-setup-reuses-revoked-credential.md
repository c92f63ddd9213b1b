# Bug 282: `add-edge --setup` reused a revoked credential

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

No mount connected to the added edge.

## Cause

The directory of the earlier edge at that address still had its credential.

## Fix

A revoked credential in a node directory is issued again.

## Tests

`tests/reproducers/operator/setup_reuses_revoked_edge_credential.py` passes (one run).

## Cost

None.
