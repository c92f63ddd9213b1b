# Bug 501: a write within a reservation fails with `ENOSPC`

Status: fixed.

Found by an independent tester (a model).

## Cause

An extension through `O_RDWR` needed space for stores to the rest of the previous last block.

## Fix

The overdraft of [bug 125](bug-125-store-on-full-file-system.md) covers those stores, so the write
proceeds while half of it is left.

## Tests

`tests/reproducers/mount/reserved_write_through_read_write_descriptor_fails.py` showed it, and passes now.

## Cost

None.
