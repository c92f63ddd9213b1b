# Bug 143: deltas were off at a `memory_limit` of 256 MiB

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

Equal files were uploaded whole.

## Cause

The threshold of 128 MiB was compared with the client's share of the limit.

## Fix

The mount allows one encoder from a `memory_limit` of 128 MiB.

## Tests

`tests/reproducers/data/no_deltas_at_256_mib.py` passes (one run). At 128 MiB, six equal files of 60 MiB
beside 60,000 `mkdir` calls peaked at 89 MiB (one run).

## Cost

None.
