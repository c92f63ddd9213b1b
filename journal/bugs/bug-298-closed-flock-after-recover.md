# Bug 298: after `recover`, a closed `flock` still refuses another mount

Status: fixed.

Found by an independent tester (a model).

## Symptom

A recall of the lock overtook the RELEASE of its descriptor. No release has this bug.

## Cause

The wait for queued requests uses the notification of [bug
297](bug-297-write-undone-after-recover.md).

## Fix

The same.

## Tests

`tests/reproducers/mount/closed_flock_blocks_after_recover.py` passes.

## Cost

None.
