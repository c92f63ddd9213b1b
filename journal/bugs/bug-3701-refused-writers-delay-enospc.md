# Bug 3701: a write hangs while another mount's writes are refused

Status: fixed.

Found by an independent tester (a model). Its script also fails on 0.4.0.

## Symptom

A write that exceeded the free space waited for as long as processes on another mount repeated a refused call.

## Cause

The mount held a part of the write's cost, and requested the rest. A recall crossed that request and took the part, so the shard could grant the rest. That was neither enough nor a refusal,
and the next request met the next recall.

## Fix

A mount does not return the space that a repeated request has [claimed](bug-3700-appends-take-overdraft.md). The shard then serves or refuses the whole cost.

Returning the part before the second request was considered, and not built: two operations of one mount would return each other's parts in turn.

## Tests

`tests/reproducers/core/refused_writers_delay_enospc.py` failed in 3 of 3 runs without the fix.

## Cost

A recall that meets a claim is served at its repetition, up to 1 s later.
