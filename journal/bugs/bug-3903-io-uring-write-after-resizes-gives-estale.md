# Bug 3903: an extending io_uring write gives `ESTALE` after racing resizes have returned

Status: open. No fix was tried.

Found by an independent tester (a model), in a record of racing calls.

## Symptom

The write fails and has no effect, although no other call is running. Limit 386 covers only a write during another mount's call. It repeated in 1 of 150 replays.

## Cause

Not traced. No control ran, and 0.4.0 was not tried.

## Tests

None in `test.sh`. The recorder is among the [unmerged changes](../unmerged-changes.md), in `tester-racing-errors`.
