# Bug 575: the holder of a lost lock writes after its opener has reopened the file

Status: fixed.

Found by an independent tester (a model).

## Symptom

It got no `EIO`, and overwrote the file of the next holder.

## Cause

Its descriptor was compared with the opener's new one, and was probed only if they were the same.

## Fix

Each descriptor of the file in the caller or an ancestor counts until the
[probe](bug-368-lost-lock-fails-other-opener.md) excludes it.

## Tests

`tests/reproducers/sharing/lost_lock_holder_writes_beside_reopening_parent.py` showed the bug for the tester, and
passed in one run with the fix.

## Cost

A daemon that may list descriptors but not duplicate them, as under Yama without root, refuses the changes of each
process that has the file open.
