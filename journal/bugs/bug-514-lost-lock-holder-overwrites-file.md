# Bug 514: the holder of a lost lock overwrites a saved file

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

Its write got no `EIO`.

## Cause

The fix of bug 368 compared descriptors with handles. A handle that only a mapping kept open accounted for the
inherited descriptor.

## Fix

That fix was undone.

## Tests

`tests/reproducers/programs/holder_of_lost_lock_overwrites_saved_file.py` showed the bug for the tester, and
passed afterwards (one run).

## Cost

[Bug 368](bug-368-lost-lock-fails-other-opener.md) is open again.
