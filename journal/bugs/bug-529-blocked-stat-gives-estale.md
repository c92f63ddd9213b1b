# Bug 529: a `stat` that has waited fails with `ESTALE` after a `chmod` of an ancestor

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

The call failed after a wait of over 2 s.

## Cause

The fix of bug 109 had already restarted it.

## Fix

That fix was undone.

## Tests

`tests/reproducers/mount/blocked_stat_gives_estale.py` showed the bug for the tester, and passed afterwards
(one run).

## Cost

Bug 109 is open again.
