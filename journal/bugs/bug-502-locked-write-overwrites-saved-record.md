# Bug 502: a write under a lock overwrites a saved record

Status: fixed.

Found by an independent tester (a model).

## Symptom

Under `flock`, an append left a wrong offset, and the next write overwrote another mount's record.

## Cause

The first fix of bug 379 stopped confirming the size after a lock. It assumed that watches keep each open file's
size current, but they can miss an update.

## Fix

The lock call confirms the size again; see [bug 379](bug-379-lock-timeout-ignored-after-grant.md).

## Tests

`tests/reproducers/programs/locked_write_overwrites_saved_record.py` failed before the fix, and passed in one run
with it.

## Cost

As for bug 65.
