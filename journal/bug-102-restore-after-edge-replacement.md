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

## Tests

`tests/reproducers/faults/restore_after_edge_replacement_hangs.py` is an expected failure.
