# Bug 532: a read of holes makes a creation fail with ENOSPC

Status: fixed.

Found by an independent tester (a model).

## Symptom

`symlink` failed on an empty file system.

## Cause

As in [bug 361](bug-361-read-of-holes-causes-enospc.md). Only writes and `fallocate` waited for the held space.

## Fix

The wait is part of `wait_for_space`, which every call uses.

## Tests

`tests/reproducers/data/read_of_holes_fails_creations.py` is a race. It failed in two of three runs before the fix, and
passed in all runs with it. The case `set_extended_attributes` of bug 361's test failed before and passes now.

## Cost

That of bug 361.
