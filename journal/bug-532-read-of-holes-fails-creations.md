# Bug 532: a read of holes makes a creation fail with ENOSPC

Status: open.

Found by an independent tester (a model).

## Symptom

`symlink` failed on an empty file system.

## Cause

As in bug 361, the mount's cached holes hold the space. Only writes and `fallocate` wait for its release.

## Fix

None tried since the wait in all calls caused bug 422.

## Tests

`tests/reproducers/data/read_of_holes_fails_creations.py` is an expected failure. It is a race: it failed twice and
passed once.
