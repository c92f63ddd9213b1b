# Bug 455: a cut mount counts an edge whose disk hangs

Status: fixed.

## Found by

An independent tester (a model), as a lead without a script.

## Symptom

A replaced edge stayed empty, so only one edge had a saved epoch.

## Cause

`admit_majority` counted each connected edge that was sent the epochs.

## Fix

That function is deleted. Every edge gets the epochs, [encrypted](bug-045-data-to-revoked-edge.md).

## Tests

`EdgeRefill.AnEdgeWhoseDiskHangsDoesNotCount`.

## Cost

None.
