# Bug 3086: cut with dirty mapping exceeds memory limit

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A short cut with dirty mapped pages took the daemon to 127 to 166 MiB at `memory_limit=64MiB`.

## Cause

Once a renewal is overdue, write-backs ignore the limit of the backlog, so that they reach the edges before the session ends (bug 328). Their epochs stayed in memory until the commit.

## Fix

While the backlog exceeds twice its limit, a background job moves each new epoch to an unnamed file in the state directory. The edges and the batches read it from there, with a checksum.

## Tests

`tests/reproducers/scale/cut_with_dirty_mapping_exceeds_memory_limit.py` now peaks at 43 to 45 MiB, like its control. `SpilledEpochs.*` checks the data after a short and a long cut.

## Cost

The state directory holds the dirty pages until their commit. If its disk is full or hangs, they stay in memory as before.
[Bug 3640](bug-3640-unreadable-spill-file-aborts-daemon.md) covers read errors.
