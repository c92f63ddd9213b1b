# Bug 102: the restore hangs if an edge was replaced after the backup

Status: fixed, except for the limit in the [known issues](../../docs/known-issues.md).

## Found by

An independent tester (a model).

## Symptom

After the five steps of a restore, the sessions of the backup stay `recovering`, and block what they held.

## Cause

The backup lists the removed edge. The other edges were emptied, so a recovery needs all three.

## Fix

After [`epochfs restore`](../cluster-ids.md), a shard ends the sessions of the backup without their edges.

## Earlier designs

The first evicted them once a mount had presented a lost history position and most edges reported no log. It needed a running mount, and was deleted.
Without a plan, the servers see two empty edges and a silent third, exactly as when that third holds the only copy of saved epochs.

A second design kept the latest map outside the data directory, as evidence that the edge had retired. It would lose
data: a test copy on the same machine, from which the operator removes the edges, writes the same evidence, and the
original would then end a recovery during an office cut. Only the operator can tell the two apart.

A third design evicted a session once most of its edges report another disk id than at its attachment. That is beyond the
fault limits, but a silent edge would then cost saves that waiting recovers.

## Tests

`tests/reproducers/faults/restore_after_edge_replacement_hangs.py`, and `RestorePlan.SessionsOfTheBackupEndWithoutTheirEdges` without a running mount.

## Test of what remains

The same script with `--without-plan` is an expected failure. It stands for all copies without a plan, also those of bugs 39, 205, 548 and 671.

At first the old daemons still ran while the copy started. One that reached the emptied edges before the server refused it created logs there, which ended
its session's recovery. The script then passed, in 11 of 24 runs under load, and its strict expected failure failed CI. It now kills the daemons first.
