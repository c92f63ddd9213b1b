# Bug 306: a read fails beside cached appends

Status: fixed.

Found by a tester (a model), as a regression of the fix of bug 66.

## Symptom

A follower of a log got `EIO`.

## Cause

Its fill blocked an append at an outdated size, and was failed.

## Fix

Such an append is refused instead if the file has a read-only descriptor, or if another thread has read
it.

## Tests

`tests/reproducers/programs/read_fails_beside_cached_appends.py` passed in 2 of 2 runs.

## Cost

More appends get the `EINTR` of bug 66. The first read of a file through `O_RDWR` can still meet such an
append.
