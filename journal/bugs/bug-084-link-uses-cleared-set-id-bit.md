# Bug 84: `link` gives `EPERM` for a cleared set-id bit

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

A user wrote to another user's 04777 file, and could not link it until a `stat`.

## Cause

`may_linkat` reads the kernel's mode even while it is invalid.

## Fix

A write or `fallocate` that clears such a bit expires the names of the file, so the next path walk
updates the mode.

## Tests

`tests/reproducers/permissions/link_uses_cleared_set_id_bit.py` passes.

## Cost

See [bug 323](bug-323-set-id-write-stalls.md).

## Limit

`linkat` of a descriptor walks no path to the file, and can still use the old bit. With `--descriptor` the script shows
that, as an expected failure.
