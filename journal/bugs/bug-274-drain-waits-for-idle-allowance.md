# Bug 274: replace-server never finishes because of a shard's idle allowance

Status: fixed.

## Found

An independent tester (a model). A server with 128 bytes of data stayed `draining`.

## Cause

The planner compares allowances with the capacity of the destination, and nothing reclaimed the unused ones for a
move.

## Fix

If a move would be possible by the used bytes, the controller recalls all idle grants and allowances, at most every
10 s, and plans again at once.

## Tests

`tests/reproducers/operator/drain_waits_for_deleted_data.py` failed on 7081d8a and passed with the fix, in one run
each. So did the two drain tests of `tests/placement/capacity_test.cpp`, with an idle session and with an active
writer.

## Cost

Each such recall makes all writers flush, and wait one round trip for a new grant.
