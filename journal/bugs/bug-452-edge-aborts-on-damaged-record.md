# Bug 452: an edge aborts when it reads a damaged record

Status: fixed.

## Found by

A developer (a model) who reviewed each `CHECK`.

## Symptom

The edge failed a `CHECK` during a recovery, and stayed down without a supervisor.

## Cause

Only servers had a handler for damage.

## Fix

The edge restarts itself, and moves the damaged log aside.

## Tests

`tests/cluster/test_edge_disk.py` failed before the fix, and passes.

## Cost

None.
