# Bug 515: a failed io_uring write through `O_WRONLY` erases saved records

Status: fixed.

Found by an independent tester (a model).

## Cause

That of [bug 420](bug-420-failed-direct-write-truncates.md). A worker of io_uring shows no system call.

## Fix

The daemon reads its kernel stack. Without root, it compares the sizes as described there.

## Tests

`tests/reproducers/programs/failed_write_only_submission_truncates_saved_appends.py` showed it, and passes
now.

## Cost

None.
