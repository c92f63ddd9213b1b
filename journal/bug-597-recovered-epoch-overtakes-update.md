# Bug 597: a dead mount's later epoch is readable before its rename reaches a kernel

Status: open.

Found by an independent tester (a model) who tested the fix of bug 543.

## Symptom

For a few round trips after a recovery, a mount read a later file while `getcwd` and `fchmod` used the old path and owner.

## Cause

The end of the session frees its leases and starts the updates at the same time.

## Fix

None was built. The leases cannot wait for the updates, because a watcher needs them to answer. The watcher would have to
delay its other calls until it has applied the updates of all shards.

## Tests

`tests/reproducers/faults/recovered_epoch_overtakes_watch_update.py` is an expected failure.

## Cost

Calls that the kernel completes alone use the old state during those round trips.
