# Bug 442: an ordinary cut leaves a rejected session

Status: fixed.

## Found by

An earlier test or review (by a model) left it as a lead.

## Symptom

In a simulated cluster, a cut beside a contended mapping ended with a `rejected` session. That raises an
alert, and keeps the edge logs until an administrator discards them.

## Cause

Another office had taken the lease of a write-back, and recovery could not tell that its epoch was unsaved.

## Fix

The mount marks each epoch that is not edge-backed. It counts neither that nor a later one as saved before its
commit, so recovery ends normally if that epoch is invalid.

## Tests

`MappingCut.ALostWriteBackLeavesNoRejectedSession` fails with the fix disabled, and passes with it.

## Cost

`EdgeEpoch` and `EdgeLogRecord` have a new field. With older mounts or edges, the session is still reported as
rejected.
