# Bug 390: a read starves beside two `a+` appenders

Status: fixed.

Found by an independent tester (a model).

## Cause

That of [bug 106](bug-106-read-starves-beside-appends.md). Its fix did not count a fill that had yet to
reserve its pages.

## Fix

The recall also waits for such a fill.

## Tests

`tests/reproducers/programs/read_starves_beside_read_write_appenders.py` showed it, and passes now.

It shared a regression with [bug 388](bug-388-page-fault-starves.md), which is repaired.

## Cost

That of bug 106.
