# Bug 3804: `open_tree` reaches a file that existed only beneath a closed ancestor

Status: fixed.

Found by an independent tester (a model), in the fix of bug 3623.

## Symptom

That call, which needs no privilege, returned a descriptor of such a file in 8 of 9 runs of 10 s.

## Cause

It sends no request after its last lookup, but the daemon recognized only `open` with `O_PATH` as such a call.

## Fix

The last lookups of `open_tree`, `mount` and `fsconfig` are checked in the same way. Only the first was run.

## Tests

`tests/reproducers/permissions/open_reads_secret_deleted_while_closed.py --open-tree`

## Cost

That of bug 3623.
