# Bug 348: a read of saved data fails with `ENOSPC`

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Cause

On a full file system, the daemon refused to fill a mapped page whose block could grow.

## Fix

After a refusal, a fill reserves only its own pages and not their whole block.

## Tests

`tests/reproducers/data/read_of_saved_data_gives_enospc.py` showed it, and passes now.

## Cost

None.

## What remains

A page that is stored only in part, once stores have used the overdraft; see [bug 125](bug-125-store-on-full-file-system.md).

## Test of what remains

That of bug 125.
