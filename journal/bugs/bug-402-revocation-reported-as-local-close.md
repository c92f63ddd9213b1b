# Bug 402: the connection of a revoked server reports the wrong reason

Status: fixed.

## Found by

The lead developer (a model), who repeated the unit tests under load.

## Symptom

A connection ended with `closed locally` in place of `is revoked`.

## Cause

The channel's report of the closure could overtake the task with the reason.

## Fix

`handle_close` reports the revocation whichever arrives first.

## Tests

`ConnectionTest.RevokedServerLosesItsConnectionsAndGetsNoNewOne` printed the wrong reason 82 times in 400 repetitions,
and passed all 400 with the fix.

## Cost

None.
