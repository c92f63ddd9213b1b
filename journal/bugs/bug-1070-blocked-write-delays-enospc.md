# Bug 1070: a blocked asynchronous write delays each `ENOSPC` by 12 s

Status: fixed. [Bug 3447](bug-3447-blocked-write-into-hole-delays-enospc.md) was its remainder.

Found by a reviewer (a model).

## Cause

An unreleased change made a write with an unknown range hold 1 MiB until it returned. While that write slept on its buffer, the
shard waited for the space until the timeout of each recall.

## Fix

A write that a release has probed as stalled gives up that space. [The space that cached pages need](../held-space.md) has the limits.

## Tests

In one run each of `tests/reproducers/programs/blocked_asynchronous_write_delays_enospc.py`, a refused write took 12.0 s without the
fix and 0.3 s with it. The script checks the held space, which fell from 1,114,112 bytes to 0.

## Cost

The first `ENOSPC` still waits about 1 s for the probe.
