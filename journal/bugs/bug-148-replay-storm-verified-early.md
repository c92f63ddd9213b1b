# Bug 148: `bench replay-storm` verified a storm that was committed early

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

It reported a time although up to 97% of the operations were committed before the restart.

## Cause

That was only a warning.

## Fix

Above 10% the scenario fails, and reports no `convergence_s`.

## Tests

`test_replay_storm_without_pending_operations_is_not_verified` in `tests/cluster/test_bench.py` fails on
0.2.0 and passes now.

## Cost

None.
