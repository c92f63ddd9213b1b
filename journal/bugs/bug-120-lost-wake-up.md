# Bug 120: a wake-up can be lost when an object cools

Status: fixed.

## Found by

A reviewer (a model) who read the code.

## Symptom

Not reproduced: the window lies between two readings of the clock in one task. Separately, seed 90625770 at
137d903 took 20 s for one operation.

## Cause

If the hot period ended between the readings, a request awaited a cooling that nothing had started.

## Fix

A request that awaits a cooling is evaluated again every 200 ms.

## The slow operation

It was not diagnosed. That commit merged renames on the shard, which has been removed, and a seed replays only at
its own commit. The simulator still fails any run with such an operation.

## Tests

`Cooling.ARequestIsAnsweredIfTheHotPeriodEndsBetweenAnyTwoReadingsOfTheClock` advances the clock at each of its
readings in turn. It fails with the fix disabled, and passes with it.

## Cost

None.
