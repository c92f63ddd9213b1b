# Bug 3089: scrub starts over after crash

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The scrub of a shard with few writes started over after a crash.

## Cause

Its progress record stayed in the write buffer until other writes caused a flush.

## Fix

The scrub flushes the store after 10 s, and then at intervals that double up to about five minutes.

## Tests

`tests/reproducers/core/scrub_starts_over_after_crash.py`.

## Cost

A small table for each flush.
