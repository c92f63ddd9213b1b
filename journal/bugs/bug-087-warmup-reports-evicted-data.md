# Bug 87: `warmup` reported evicted data as cached

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

After a successful warmup of 198 MiB into 200 MiB, a read downloaded 164 MiB.

## Cause

The cache evicts whole segments. Reading then evicted more; see [bug
142](bug-142-cache-scan-evicts-itself.md). New data could also evict a part of the tree that was cached
before.

## Fix

The limit leaves room for one segment and the index. The command repeats its pass until the cache has
evicted and refused nothing during one, and fails after 20.

## Tests

`tests/reproducers/operator/warmup_reports_evicted_data_as_cached.py` passes (one run).
`test_warmup_reloads_what_it_evicts` in `tests/cluster/test_warmup.py` fails on 0.2.0 and passes now.

## Cost

The largest tree is up to 16 MiB smaller.
