# Bug 545: a growing directory exceeds `memory_limit`

Status: fixed.

Found by an independent tester (a model).

## Symptom

The daemon grew without a bound while one process created files in one directory.

## Cause

An eviction spares the objects of waiting calls. It ran while the creation waited for it, so it always spared that
directory.

## Fix

A call that waits for the metadata cache needs no object meanwhile. The entries of a grant also obey the request's limit
on optional records; without that, four writers in four directories reached 73 MiB in place of 57.

## Tests

`tests/reproducers/data/growing_directory_exceeds_memory_limit.py` passed 72 of 64 MiB before the fix, and peaked at
52 MiB with it.

## Cost

In a directory that exceeds the cache, most creations take a round trip.
