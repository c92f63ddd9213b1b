# Bug 388: a page fault starves beside two appenders

Status: fixed.

Found by an independent tester (a model).

## Cause

That of [bug 106](bug-106-read-starves-beside-appends.md). Its fix did not count a fill that had yet to
reserve its pages.

## Fix

The recall also waits for such a fill.

## Tests

`tests/reproducers/programs/page_fault_starves_beside_two_writers.py` showed it, and passes now.

## Cost

That of bug 106.
