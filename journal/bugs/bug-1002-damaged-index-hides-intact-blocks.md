# Bug 1002: a damaged table index makes a store's intact blocks unavailable for repairs

Status: open.

Found by an independent tester (a model).

## Symptom

A server that finds a damaged table index at its start moves the whole store to `damaged/`. docs/damage.md says that it
keeps the store until the leader has no damage. If two of three servers do so, and the third has a damaged block of file
data, that block gives `EIO`. The servers log `no replica has an intact copy`, although it is undamaged in both moved stores.

This exceeds the minority of the fault limits. Release 0.3.0 gives `ENOENT` for the file.

## Tests

`tests/reproducers/faults/damaged_index_hides_intact_blocks.py` showed it in 2 of 2 runs. The control passed in 2 of 2.
