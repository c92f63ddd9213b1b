# Bug 377: an io_uring read fails with `EIO`

Status: fixed.

Found by an independent tester (a model).

## Cause

An unreleased change refused a read that a completed entry of its submission queue also matched.

## Fix

That change was undone; see [bug 11](bug-011-direct-read-into-mapping.md).

## Tests

`tests/reproducers/programs/io_uring_reread_gives_eio.py` showed it, and passes now.

## Cost

None.
