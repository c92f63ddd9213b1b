# Bug 102: the restore hangs if an edge was replaced after the backup

Status: partly fixed.

## Found by

An independent tester (a model).

## Symptom

After the five steps of a restore, the sessions of the backup stay `recovering`, and block what they held.

## Cause

The backup lists the removed edge. The other edges were emptied, so a recovery needs all three.

## Fix

A mount that presents a history position which its shard lacks proves a restore. The shard then evicts each session that
has not been used since, if its recovery is blocked and most of its edges report no log of it, or one from the undone history. The silent edge keeps what it has.

## What remains

If no mount of that shard runs through the restore, or the session's mount was older than 0.3.0, the operator must evict
it. The servers see two empty edges and a silent third, exactly as when that third holds the only copy of saved epochs.

A second design kept the latest map outside the data directory, as evidence that the edge had retired. It would lose
data: a test copy on the same machine, from which the operator removes the edges, writes the same evidence, and the
original would then end a recovery during an office cut. Only the operator can tell the two apart.

A third design evicted a session once most of its edges report another disk id than at its attachment. That is beyond the
fault limits, but a silent edge would then cost saves that waiting recovers.

## Cost

The objects of those sessions are unavailable until `admin evict`. Nothing is lost.

## Tests

`tests/reproducers/faults/restore_after_edge_replacement_hangs.py` was an expected failure, and passed 9 of 9 runs.
`RestoreWithoutAnEdge.EvictsThemIfNoClientRevealsTheRestore` is an expected failure.
