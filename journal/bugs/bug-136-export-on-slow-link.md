# Bug 136: `admin export` always failed on a slow link

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

It reported that too few edges answered, at 10 Mbit/s.

## Cause

The server allowed 15 s for the transfer, and the command 30 s.

## Fix

The server waits while an edge makes progress, and the command while the leader answers.

## Tests

`tests/reproducers/operator/export_times_out_on_slow_link.py` passes (one run). It now saves 7 MiB for 4
Mbit/s instead of 10 MiB for 10 Mbit/s, because a cut mount on such a link accepts only 8 MiB. The new
version still fails on 0.2.0.

## Cost

None.
