# Bug 133: a killed writer leaks the space of a deleted file

Status: fixed.

Found by an independent tester (a model).

## Symptom

32 MiB stayed in use after the last `close`.

## Cause

The client ignored the shard's orphan report under an exclusive lease, on the assumption that an epoch
would destroy the file.

## Fix

It releases every reported orphan that has no reference.

## Tests

`tests/reproducers/leads/orphan_keeps_space_after_killed_write.py` passed in 1 of 1 runs.

## Cost

An epoch that destroys a reported orphan can be uploaded earlier.
