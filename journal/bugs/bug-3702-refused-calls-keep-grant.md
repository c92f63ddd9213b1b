# Bug 3702: a mount whose calls are refused keeps its grant, so others get `ENOSPC`

Status: fixed.

Found by an independent tester (a model). Its script also fails on 0.4.0.

## Symptom

While one mount repeated an `fallocate` beyond the capacity, another got `ENOSPC` at 47 of 64 MiB.

## Cause

A shard recalls no grant from a session with a waiting request, which would need it. That mount nearly always had one.

## Fix

A mount returns its [unclaimed](bug-3700-appends-take-overdraft.md) grant when an operation fails with `ENOSPC`.

## Tests

`tests/reproducers/core/refused_fallocate_keeps_grant.py` failed in 3 of 3 runs without the fix.

## Cost

The first change that needs space after such an error takes a round trip, and so waits during a partition.
