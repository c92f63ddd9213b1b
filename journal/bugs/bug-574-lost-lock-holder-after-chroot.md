# Bug 574: the holder of a lost lock writes after `chroot`

Status: fixed.

Found by an independent tester (a model).

## Symptom

It got no `EIO`, and overwrote the file of the next holder.

## Cause

A descriptor whose mount was absent from the `mountinfo` of its process did not count.

## Fix

It counts until the [probe](bug-368-lost-lock-fails-other-opener.md) excludes it.

## Tests

`tests/reproducers/sharing/lost_lock_holder_writes_after_chroot.py` showed the bug for the tester, and
passed in one run with the fix.

## Cost

None.
