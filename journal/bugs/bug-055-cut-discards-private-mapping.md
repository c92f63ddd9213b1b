# Bug 55: a long cut discards a private mapping

Status: fixed.

Found by an independent tester (a model).

## Symptom

The writer of a mapping died of `SIGBUS` in an office cut, and the mount then gave `EIO`.

## Cause

Nothing wrote the pages back before the lease lapsed.

## Fix

When a third of the lease period remains, each reserved file is drained. New fills and cached writes then
wait for the renewal. [Bug 328](bug-328-cut-discards-large-mapping.md) removed the limits on that write-back.

## Tests

`tests/reproducers/sharing/cut_discards_private_mapping.py` passed in 1 of 1 runs.

## Cost

Users of `O_RDWR` files pause that much earlier. Without edges, `close` now also reports the discard.
