# Bug 102: the restore hangs if an edge was replaced after the backup

Status: open.

## Found by

An independent tester (a model).

## Symptom

After the five steps of a restore, the sessions of the backup stay `recovering`, and block what they held.

## Cause

The backup lists the removed edge. The other edges were emptied, so a recovery needs all three.

## Fix

The restore procedure now says to repeat `replace-edge` and to evict those sessions. That is no fix. Ending
such a recovery automatically was designed and dropped: the servers see two empty edges and a silent third,
exactly as when that third holds the only copy of saved epochs. A mount that reports a later history position
would prove the restore, but none does after a reboot.

A second design kept the latest map outside the data directory, as evidence that the edge had retired. It would lose
data: a test copy on the same machine, from which the operator removes the edges, writes the same evidence, and the
original would then end a recovery during an office cut. Only the operator can tell the two apart.

A third design evicted a session once most of its edges report another disk id than at its attachment. That is beyond the
fault limits, but a silent edge would then cost saves that waiting recovers.

## Cost

The objects of those sessions are unavailable until `admin evict`. Nothing is lost.

## Tests

`tests/reproducers/faults/restore_after_edge_replacement_hangs.py` is an expected failure.
