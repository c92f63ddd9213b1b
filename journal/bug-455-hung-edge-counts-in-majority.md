# Bug 455: a cut mount counts an edge whose disk hangs

Status: fixed.

## Found by

An independent tester (a model), as a lead without a script.

## Symptom

A replaced edge stayed empty, so only one edge had a saved epoch.

## Cause

`admit_majority` counted each connected edge that was sent the epochs.

## Fix

After 500 ms it counts only those that have confirmed them.

## Tests

`EdgeRefill.AnEdgeWhoseDiskHangsDoesNotCount`.

## Cost

Beside a slow edge, a cut mount also fills one that may have been revoked. See bug 45.
