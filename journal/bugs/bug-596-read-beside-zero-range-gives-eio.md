# Bug 596: a read fails with `EIO` beside a `ZERO_RANGE` beyond its data

Status: fixed.

Found by an independent tester (a model).

## Cause

That of [bug 576](bug-576-read-beside-punch-gives-eio.md).

## Fix

That change was undone.

## Tests

`tests/reproducers/programs/read_beside_extending_zero_range_gives_eio.py` passes.

## Cost

See that bug.
