# Bug 208: a restored copy of the servers discards saved epochs on the edges

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A backup was started beside the original. A file that a mount of the original had saved was lost with that
mount.

## Cause

The copy expired the sessions of the backup, and discarded their logs on the edges.

## Fix

The client tells its edges its latest history position. Before a discard, the shard lists the logs and spares
each whose position it lacks.

## What remains

Such a copy still reads and fences those logs, until their clients [lift that](bug-511-restored-copy-fences-live-mount.md).
Mounts and edges before 0.3.0 are not protected.

## Tests

`Restore.ACopyDoesNotDiscardTheEdgeLogOfASessionThatUsedALaterState` failed on 0.2.0 and passed with the fix.
`tests/reproducers/operator/restored_copy_discards_production_epochs.py` showed the bug on 0.2.0 for the
tester, and passed in one run with the fix.

## Cost

About 20 bytes in each append and edge record, on the path of a save.
