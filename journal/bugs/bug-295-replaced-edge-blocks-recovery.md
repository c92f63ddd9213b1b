# Bug 295: an edge with a new credential blocks a recovery

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

One of two edges was replaced, or two of three kept their disks and got new credentials. The recovery waited.

## Cause

The first fix of bug 29 needed the recorded credentials on a majority of the edges.

## Fix

Half of the edges suffice, since they intersect every majority. An edge that has the client's log counts
whatever its credential.

## Tests

`tests/reproducers/operator/replaced_edge_blocks_recovery.py` showed the regression for the tester, and passed
in one run of each variant with the fix.

## Cost

None.
