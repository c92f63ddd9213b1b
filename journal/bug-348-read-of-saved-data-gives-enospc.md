# Bug 348: a read of saved data fails with `ENOSPC`

Status: fixed.

Found by an independent tester (a model).

## Cause

On a full file system, the daemon refused to fill a mapped page whose block could grow.

## Fix

See [bug 125](bug-125-store-on-full-file-system.md).

## Tests

`tests/reproducers/data/read_of_saved_data_gives_enospc.py` showed it, and passes now.

## Cost

None.
