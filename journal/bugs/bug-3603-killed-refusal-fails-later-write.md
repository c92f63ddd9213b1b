# Bug 3603: the refusal of a killed write fails a later one

Status: fixed.

Found by a developer (a model), in one seed of the kernel model. Version 0.4.0 has the same code.

## Symptom

A refused cached write is killed before its REMOVEXATTR. A later thread with the same id gets `EINTR` or `ENOSPC` for its first write to that file.

## Cause

Only that REMOVEXATTR cleared the refusal.

## Fix

The refusal also ends when its call releases the lock of the inode.

## Tests

`PageCacheRace.TheRefusalOfAKilledAppendDoesNotFailALaterThreadWithItsId`

## Cost

One notification for each refusal.
