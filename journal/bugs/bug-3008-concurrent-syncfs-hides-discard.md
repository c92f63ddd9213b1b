# Bug 3008: concurrent `syncfs` calls share one error

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On Linux 6.12, concurrent `syncfs` calls succeed although their changes were discarded.

## Cause

A failed write of the relay's device sets one flag, which the first caller that wakes clears.

## Fix

`syncfs` also reports the write-back error of the file system, once to each descriptor. Only a failed write-back of a mapped page sets it.
So before the relay fails a write, the daemon maps a file without a name (`ErrorFile`), stores to it and fails its write-back.
`recover` calls `syncfs`, so that a descriptor which is opened later does not get that error.

## Tests

`tests/reproducers/kernels/concurrent_syncfs_hides_discard.py`, and `test_each_waiting_syncfs_reports_a_discard_until_recover` in
`tests/cluster/test_sync_relay.py`.

## Cost

A descriptor from before the `recover` gets `EIO` from one more `syncfs`. [Bug 3463](bug-3463-shared-descriptor-hides-discard.md) remains.
