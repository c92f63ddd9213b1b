# Bug 541: small writes into many blocks exceed `memory_limit`

Status: fixed.

Found by an independent tester (a model).

## Symptom

One byte written into each block of a cached 200 MiB file took the daemon far above its limit of 64 MiB.

## Cause

The open epoch keeps each written block in memory, but its size counted only the written bytes.

## Fix

If the eviction of blocks falls short, the epoch is sealed and the eviction is repeated.

## Tests

`tests/reproducers/data/scattered_writes_exceed_memory_limit.py` failed for the tester. With the fix it peaked at 38 and
39 MiB.

## Cost

More epochs for such a writer. A build's path has one more comparison per call.
