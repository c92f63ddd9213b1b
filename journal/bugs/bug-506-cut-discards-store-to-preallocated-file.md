# Bug 506: a long cut discards a store to a preallocated file

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

The store was lost, with an error.

## Cause

A write to a file with reserved space always needs the length of its block, which was evicted.

## Fix

See [bug 505](bug-505-cut-discards-store-to-evicted-block.md).

## Tests

`tests/reproducers/sharing/cut_discards_store_to_preallocated_file.py` showed the bug for the tester, and
passed with the fix.

## Cost

None.
