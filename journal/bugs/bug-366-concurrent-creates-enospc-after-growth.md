# Bug 366: concurrent creates get ENOSPC after a server was added

Status: fixed.

Found by an independent tester (a model).

## Symptom

Creates failed at 75% of the capacity.

## Cause

A create that keeps losing its grants asks one shard for the sum of its costs. That could be the directory's full
shard, whose overdraft covers only an entry.

## Fix

It asks the shard of the new object.

## Tests

`tests/reproducers/operator/concurrent_creates_enospc_after_growth.py` failed before the fix, and passed in one run
with it.

## Cost

None.
