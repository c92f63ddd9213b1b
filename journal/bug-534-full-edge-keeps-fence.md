# Bug 534: a full edge keeps the fence of a restored copy

Status: open.

Found by an independent tester (a model).

## Symptom

After the test of a backup, a live mount saved in the datacenter for the rest of its session.

## Cause

The idle mount never learns of the fence. A full edge discards its empty retained log, and then refuses to lift the
fence.

## Fix

None tried.

## Tests

`tests/reproducers/operator/full_edge_keeps_fence_of_restored_copy.py` is an expected failure.
