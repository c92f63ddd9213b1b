# Bug 513: a direct read into a mapping loses its data without any recall

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

An `O_DIRECT` read of a local file into a shared mapping left the previous data.

## Cause

The fix of bug 367 dropped the pages of a file after 30 s without a fill, including those that the read had
pinned.

## Fix

That fix was undone.

## Tests

`tests/reproducers/programs/lease_sweep_discards_direct_read.py` showed the bug for the tester, and passed
afterwards (one run).

## Cost

[Bug 367](bug-367-cut-office-blocks-read-file.md) is open again.
