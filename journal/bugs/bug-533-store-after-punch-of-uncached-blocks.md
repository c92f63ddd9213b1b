# Bug 533: a store after a punch of uncached blocks is lost

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

A mapped store vanished despite `msync`, as in bug 9. The fix of bug 523 brought that back.

## Cause

After five downloads, the punch kept the content of no block, not even of the most recently filled one.

## Fix

It then keeps the most recently used ranges. For an older one it downloads the block when a fill needs it; see
[bug 9](bug-009-store-after-punch-lost.md), which also has what remains.

## Tests

`tests/reproducers/history/store_after_punch_of_uncached_blocks_lost.py` failed before the fix, and passed in one
run with it.

## Cost

A few more downloads.

## Test of what remains

That of bug 9.
