# Bug 101: a live mount does not resume while two edges are down

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

After a cut, a mount with nothing uncommitted waited for as long as the edges stayed down.

## Cause

The recovery needed a quorum of edges, and the client could not say that no epoch was missing.

## Fix

The client closes the recovering session once its last returned mutation is committed, and the coordinator
ends it. The simulator then found that `saved_sequence` could include empty epochs after that mutation. It no
longer does.

## What remains

A mount with uncommitted mutations still waited for its edges, until the fix of bug 3074.

## Tests

`SessionEnd.AClientWithNothingUncommittedResumesWithoutItsEdges` failed on 0.2.0 and passed with the fix.
`tests/reproducers/sharing/live_mount_hangs_without_edges.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix.

## Cost

None.
