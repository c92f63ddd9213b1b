# Bug 292: a cut mount does not refill its edges

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

The disks of all edges were replaced in turn during a long cut, and a saved file of a live mount was lost.

## Cause

The first fix of bug 45 sent nothing to an edge that connected after the lease.

## Fix

Every edge is filled again. The epochs are encrypted; see [bug 45](bug-045-data-to-revoked-edge.md).

## Tests

`tests/reproducers/sharing/cut_mount_does_not_refill_edges.py` showed the regression for the tester, and
passed in one run of each variant with the fix. `SessionEnd.ACutClientKeepsItsSavedEpochsOnAMajorityOfEdges`
covers it too.

## Cost

See bug 45.
