# Bug 556: `warmup` reports evicted metadata as cached

Status: fixed.

Found by an independent tester (a model).

## Symptom

It succeeded for 25,126 paths, of which about 11,000 were cached.

## Cause

It compared only the number of paths with an estimate of the capacity.

## Fix

It repeats the walk until one has evicted nothing or requested nothing, and fails if the evictions stop shrinking.
A first version made 20 walks, which took over five minutes.

## Tests

`tests/reproducers/operator/warmup_reports_evicted_metadata_as_cached.py` failed before the fix, and passed in one
run with it.

## Cost

A second walk if the cache was full. It can fail while other programs keep replacing the cache.
