# Bug 577: an io_uring read into ordinary memory fails with `EIO`

Status: fixed.

Found by an independent tester (a model).

## Cause

An unreleased change took a completed entry of the submission queue for a read into dropped pages.

## Fix

It was undone; see [bug 11](bug-011-direct-read-into-mapping.md).

## Tests

`tests/reproducers/programs/completed_submission_fails_later_read.py`.

## Cost

The asynchronous case of that bug is a silent loss again.
