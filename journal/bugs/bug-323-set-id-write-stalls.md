# Bug 323: a write to a set-user-ID file blocks its directory for 19 s

Status: fixed.

Found by an independent tester (a model).

## Symptom

Callers outside the daemon's PID namespace stalled beside such a write. No release has this bug.

## Cause

The first fix of [bug 84](bug-084-link-uses-cleared-set-id-bit.md) fenced the directory. A hidden
holder of its lock then waited until all names had timed out.

## Fix

That fence covers only the names of the file, and ends after 1 s, because no name is stale.

## Tests

`tests/reproducers/permissions/set_id_write_stalls_hidden_callers.py` passes.

## Cost

Such a race still stalls the directory for 1 s.
