# Bug 516: an interrupted lock call releases another thread's lock

Status: fixed.

Found by an independent tester (a model).

## Symptom

Another mount got a lock that a thread still held. The second fix of bug 379 caused it.

## Cause

The interrupted call unlocked its range, although its owner had locked that again meanwhile.

## Fix

A later grant to the owner makes the earlier call uninterruptible.

## Tests

`tests/reproducers/programs/interrupted_lock_call_releases_held_lock.py` failed before the fix, and passed in one
run with it.

## Cost

None.
