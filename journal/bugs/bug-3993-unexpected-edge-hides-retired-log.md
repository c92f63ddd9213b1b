# Bug 3993: a recovery ignores the retired log of an edge with an unexpected disk

Status: fixed. It was a gap in the fix of [bug 3946](bug-3946-recovery-accepts-unfilled-edge-log.md).

Found by an independent tester (a model).

## Symptom

One edge lags, a second gets an empty disk, and the mount dies during its refill. The third then retires its log after a read error. The recovery ended at once, and 10 of 12 saved files were lost.

## Cause

`EdgeQuorumCounter::add_answer` returned for the unexpected disk before it recorded the retired log.

## Fix

It records that log for each edge with an expected credential.

## Tests

`SessionEnd.ARecoveryAwaitsARetiredLogThatTheClientHasNotSeenReplaced` fails without the fix. The tester's script passed once with it. No tester has tried this fix.

## Cost

That recovery waits for the retired log, or for `admin evict`.
