# Bug 345: a store to a reserved page raises SIGBUS

Status: fixed.

Found by an independent tester (a model).

## Symptom

On a full file system, a store failed inside a reservation that ends within a block.

## Cause

A page fill reserved its whole block of 64 KiB.

## Fix

After a refusal it reserves only up to the end of its pages.

## Tests

`tests/reproducers/data/reserved_store_raises_sigbus.py` failed before the fix, and passed in one run with it.

## Cost

None unless the file system is full.
