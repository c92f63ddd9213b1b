# Bug 544: the core file of a process that was in a `write` is empty

Status: fixed.

Found by an independent tester (a model).

## Cause

The kernel truncates the new core file while the thread still shows its `write`. The fix of [bug
420](bug-420-failed-direct-write-truncates.md) refused that as a rollback.

## Fix

A truncation to the current size is never refused.

## Tests

`tests/reproducers/programs/core_dump_during_write_is_empty.py`.

## Cost

A rollback waits for the file's lease.
