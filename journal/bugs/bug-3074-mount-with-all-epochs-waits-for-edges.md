# Bug 3074: mount with all epochs waits for edges

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After a cut with two edges down, a live mount that has every epoch hangs, and so do its readers.

## Cause

The recovery needed a quorum of edges, although the running mount had every epoch. This is what remained of bug 101.

## Fix

After 2 s without that quorum, the mount supplies its epochs; see bug 3024.

## Tests

`tests/reproducers/scale/mount_with_all_epochs_waits_for_edges.py`

`EpochSupply.ReplacesStoppedEdges`

## Cost

None.
