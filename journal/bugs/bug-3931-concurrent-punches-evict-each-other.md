# Bug 3931: concurrent hole punches all wait for each other's downloads

Status: fixed.

Found by a developer (a model), in a loop of the script of [bug 3605](bug-3605-large-punch-never-returns.md) on two overloaded CPUs.

## Symptom

No punch of 64 returned for 10 s, in 2 of 12 runs.

## Cause

The punches evicted each other's blocks, until each had downloaded 128 and omitted its used ranges. That took 6 to 14 s on an overloaded machine.

## Fix

A punch that has missed a block waits while four earlier ones download from its shard.

## Tests

`tests/reproducers/data/concurrent_punches_hang.py` shows it only on an overloaded machine. There, the longest time without a return fell from 6.2 s to 1.4 s, and on two CPUs from 14 s to 3.3 s, in one run each.

## Cost

Such a punch polls each 2 ms.
