# Bug 285: a recovery never asks a restarted edge again

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

One edge was silent, and another restarted while a mount was paused past its lease. The resumed mount and its
readers stayed blocked.

## Cause

The restarted edge answered that its log was incomplete before the mount had attached again. The recovery kept
that answer.

## Fix

While it lacks a quorum, a recovery asks each incomplete edge again every 5 s.

## Tests

`tests/reproducers/history/recovery_ignores_refilled_edge.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix.

## Cost

None.
