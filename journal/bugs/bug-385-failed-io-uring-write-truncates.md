# Bug 385: a failed io_uring write erases saved records

Status: fixed.

Found by an independent tester (a model).

## Cause

An unreleased change made `O_RDWR` descriptors direct, which exposed them to [bug
420](bug-420-failed-direct-write-truncates.md).

## Fix

That change was undone; see [bug 11](bug-011-direct-read-into-mapping.md).

## Tests

`tests/reproducers/programs/failed_asynchronous_write_truncates_saved_appends.py` showed it, and passes
now.

## Cost

None.
