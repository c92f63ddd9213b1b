# Bug 8: a write-back restores punched data

Status: fixed.

Found by an independent tester (a model).

## Symptom

A store outside a hole, in the same page, brought the erased bytes back on both mounts.

## Cause

The page stayed mapped during the FALLOCATE, and its write-back followed the punch.

## Fix

A punch or zeroed range first writes back and drops its pages, and holds their fills.

## Tests

`tests/reproducers/history/punched_data_restored_by_write_back.py`: 0 of 30 rounds, in each of 2 runs.

## Cost

One invalidation per punch of a file with cached pages.
