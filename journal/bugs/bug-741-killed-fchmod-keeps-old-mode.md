# Bug 741: after a killed `fchmod`, the old mode still admits other users

Status: fixed.

Found by an independent tester (a model).

## Symptom

An `fchmod` from 644 to 600 was killed while it waited for its save, beside a writer. Another user then opened the file on
that mount, and read later data.

## Cause

That of bug 740. Each write made the kernel ignore the GETATTR reply, while the permissions counted as confirmed.

## Fix

That of bug 740.

## Tests

`tests/reproducers/programs/killed_fchmod_keeps_old_mode.py` fails without the fix, and passes with it.

## Cost

One invalidation and one refresh after each such call that is killed or fails. Not measured.
