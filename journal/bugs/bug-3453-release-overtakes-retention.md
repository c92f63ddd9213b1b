# Bug 3453: a release that overtakes its retention keeps a deleted file for 7 days

Status: fixed. No release has it.

Found by a developer (a model), in seed 900117645 of `simulate`.

## Symptom

After a suspend that was abandoned while its shard was unreachable, a deleted file stayed allocated.

## Cause

The request that retains the open files and the later one that releases them were both unanswered. The shard handled the release first.

## Fix

The mount repeats such a release once the retention is answered. It keeps its request number, so it does not end a later retention.

## Tests

`SimulationRegression.ReleaseThatOvertakesItsRetentionLeavesNoInode` replays the seed. A change of the simulated timing can make it miss the race.

## Cost

None.
