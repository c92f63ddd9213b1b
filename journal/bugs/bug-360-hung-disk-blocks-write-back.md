# Bug 360: a hung disk under the state directory stops the daemon at a large write-back

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

`status` did not answer, and the session expired.

## Cause

The queue of write-backs wrote its file in a task.

## Fix

Other threads do its I/O. The task waits for a write for at most 1 s, and keeps further data in memory until
that write has returned.

## Tests

`tests/reproducers/faults/hung_state_directory_blocks_write_back.py` showed the bug for the tester, and passed
with the fix (one run).

## Cost

While the disk hangs, the daemon can exceed `memory_limit` by the size of the dirty pages.
