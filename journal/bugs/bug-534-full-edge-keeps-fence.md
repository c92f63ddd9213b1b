# Bug 534: a full edge keeps the fence of a restored copy

Status: fixed.

Found by an independent tester (a model).

## Symptom

After the test of a backup, a live mount saved in the datacenter for the rest of its session.

## Cause

The idle mount never learns of the fence. A full edge discards its empty retained log, and then refuses to lift the
fence.

## Fix

A full edge no longer discards retained logs; see [bug 303](bug-303-copy-discards-dead-mounts-epochs.md) for the cost.

## Tests

`tests/reproducers/operator/full_edge_keeps_fence_of_restored_copy.py` was an expected failure, and passes.
