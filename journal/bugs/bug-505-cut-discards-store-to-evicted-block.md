# Bug 505: a long cut discards a store whose block the daemon has evicted

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A mount without a disk cache or a space grant lost the store, with an error.

## Cause

The fix of bug 328 charged an uncached block as if it were empty. Without a grant, the write-back asked the
servers for its length.

## Fix

While a file has reserved pages, the cache keeps the stored lengths of its evicted blocks.

## Tests

`tests/reproducers/sharing/cut_discards_store_without_grant.py` showed the bug for the tester, and passed with
the fix.

## Cost

Memory for each run of such blocks.
