# Bug 293: edges that share a credential block recoveries

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

After an upgrade of the servers, even a clean unmount blocked its files.

## Cause

The first fix of bug 21 counted each credential once.

## Fix

Edges are told apart by a stored random id, and those before 0.3.0 by their addresses.

## Tests

`tests/reproducers/operator/upgrade_blocks_edges_with_one_credential.py` showed the regression for the tester,
and passed in one run of each variant with the fix.

## Cost

None.
