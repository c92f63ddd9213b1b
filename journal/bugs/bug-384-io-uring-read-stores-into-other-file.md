# Bug 384: an io_uring read stores into another file

Status: fixed.

Found by an independent tester (a model).

## Cause

An unreleased change took another entry of the submission queue for the buffer of a direct read.

## Fix

That change was undone; see [bug 11](bug-011-direct-read-into-mapping.md).

## Tests

`tests/reproducers/programs/io_uring_read_stores_into_other_file.py` showed it, and passes now.

## Cost

None.
