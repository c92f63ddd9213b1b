# Bug 330: a follower reads an append at its old offset

Status: fixed.

Found by an independent tester (a model).

## Symptom

A read returned a local record in place of another mount's.

## Cause

Probably that of [bug 308](bug-308-refused-append-overwrites.md).

## Fix

See that bug.

## Tests

`tests/reproducers/mount/follower_reads_append_at_old_offset.py` passed in 1 of 1 runs after that fix.

## Cost

That of bug 66.
