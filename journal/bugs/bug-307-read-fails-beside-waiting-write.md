# Bug 307: a read fails beside a write that waits for its buffer

Status: fixed.

Found by a tester (a model), as a regression of the fix of bug 7.

## Symptom

A read of appended data got `EIO`.

## Cause

The stalled write counted as able to zero the page.

## Fix

A write that is in a page fault has passed that step, so the fill is answered.

## Tests

`tests/reproducers/programs/read_fails_beside_waiting_write.py` passed in 1 of 1 runs.

## Cost

None.
