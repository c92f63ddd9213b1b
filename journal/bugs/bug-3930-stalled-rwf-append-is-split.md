# Bug 3930: a stalled append with `RWF_APPEND` is split, and returns its full count

Status: fixed.

Found by an independent tester (a model), who tested the fix of [bug 3609](bug-3609-stalled-append-is-split.md). Version 0.4.0 has it too.

## Symptom

The descriptor lacks `O_APPEND`, and the call sleeps on the second half of its buffer. Another mount's record then lies between its halves, or a truncation removes the first one.

## Cause

The daemon reads no flags for a write at the current size. So the first part counted as a write by offset, and `check_append_continuity` did not check the second.

## Fix

Each part that ends at the end of the file may belong to an append. The next part is checked if it appends.

## Tests

`tests/reproducers/programs/stalled_append_is_split.py --rwf-append`, also with `--direct`

## Cost

A recall waits for any write at the end of a file as for an append: up to four probes instead of one, while its buffer is loaded from the same mount.
