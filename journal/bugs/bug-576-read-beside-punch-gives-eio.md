# Bug 576: a read beside a hole punch fails with `EIO`

Status: fixed.

Found by an independent tester (a model).

## Cause

An unreleased change refused the fill of a punched page that any opener had mapped for writing.

## Fix

It was undone; see [bug 9](bug-009-store-after-punch-lost.md).

## Tests

`tests/reproducers/programs/read_beside_punch_gives_eio.py`.

## Cost

That case of bug 9 is a silent loss again.
