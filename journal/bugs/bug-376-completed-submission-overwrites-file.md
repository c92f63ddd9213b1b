# Bug 376: a `sendfile` overwrites an unrelated file

Status: fixed.

Found by an independent tester (a model).

## Cause

An unreleased change took a completed entry of a submission queue for the buffer of a direct read.

## Fix

That change was undone; see [bug 11](bug-011-direct-read-into-mapping.md).

## Tests

`tests/reproducers/programs/completed_io_uring_read_overwrites_saved_file.py` showed it, and passes now.

## Cost

None.
