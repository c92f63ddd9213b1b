# Bug 3020: transient read errors lose intact block

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Read errors on all replicas that have ended leave an intact block at `EIO` for good, and the manual says to delete its file.
Beyond the fault limits.

## Cause

A recorded interval was never read again, and a misread table block was overwritten.

## Fix

The record of damage tells intervals that were only unreadable from those with wrong values. `DamageRecheck` reads the former and the damaged
files again at each start and after 4, 8, 16 and up to 1,024 seconds, and forgets the damage that has ended. An interval that 0.4.0 has recorded counts as wrong.

## Tests

`tests/reproducers/core/transient_read_errors_lose_intact_block.py`,
`StoreDamage.DamageEndsWithTheReadErrors`, `StoreDamage.IntervalOfADamagedCopyDoesNotEndByItself`

## Cost

Damaged intervals and files are read again at growing intervals. It was not measured.
