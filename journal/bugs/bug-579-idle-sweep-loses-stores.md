# Bug 579: mapped stores are lost after `recover`

Status: fixed.

Found by an independent tester (a model).

## Symptom

`msync` gave `EIO` on a healthy mount, and another mount read old data.

## Cause

The third fix of bug 367 counted the pages of a revoked kernel inode, through a descriptor from before the
discard. It then ended the reservation of the current inode.

## Fix

The sweep is deleted.

## Tests

`tests/reproducers/sharing/idle_sweep_loses_stores_after_recover.py` showed the bug for the tester, and
passed in one run with the fix.

## Cost

[Bug 367](bug-367-cut-office-blocks-read-file.md) is open again.
