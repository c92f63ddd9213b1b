# Bug 305: a non-blocking lock waits for a writer

Status: fixed.

Found by a tester (a model), as a regression of the fix of bug 65.

## Symptom

`flock` with `LOCK_NB` blocked while the last writer was paused, despite a handled signal.

## Cause

The call waited for the file's lease to confirm the size.

## Fix

A read-only descriptor does not wait. For others, any signal ends the wait, and the call succeeds.

## Tests

`tests/reproducers/programs/nonblocking_lock_waits_for_writer.py` passed in 1 of 1 runs.

## Cost

Without a signal, a writable descriptor still waits. That is the cost of a right offset under the lock.
[Bug 379](bug-379-lock-timeout-ignored-after-grant.md) changed the effect of a signal.
