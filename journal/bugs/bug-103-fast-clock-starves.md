# Bug 103: a mount whose wall clock is ahead starves

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

With its clock a minute ahead, a mount never got a contended file.

## Cause

The priority of a request was the local wall time.

## Fix

It is the estimate of the servers' time, taken once the operation has a session.

## Tests

`tests/reproducers/sharing/fast_wall_clock_starves_mount.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix.

## Cost

None.
