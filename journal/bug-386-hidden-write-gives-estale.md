# Bug 386: a plain write of an untraceable caller fails with `ESTALE`

Status: fixed.

Found by an independent tester (a model).

## Cause

The fix of [bug 10](bug-010-asynchronous-append-overwrites.md) refused each such write at an outdated
size, even beside a disjoint write.

## Fix

The write proceeds unless it would overwrite nonzero data.

## Tests

`tests/reproducers/programs/hidden_sequential_write_gives_estale.py` showed it, and passes now.

## Cost

It first reads its range.
