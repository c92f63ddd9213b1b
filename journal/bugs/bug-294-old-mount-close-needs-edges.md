# Bug 294: the unmount of an old mount needs its edges

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A flushed 0.2.0 mount that stopped together with its edges blocked its files.

## Cause

Since the fix of bug 2, a close that names no last mutation starts a recovery, which waited for the edges.

## Fix

If those edges are unreachable, the session ends as by an eviction, and they keep their logs. An old mount
closes only after it has committed or given up its epochs.

## Tests

`tests/reproducers/operator/old_mount_unmount_needs_edges.py` showed the regression for the tester, and passed
in one run of each variant with the fix.

## Cost

Such a session is listed as `evicted` until `admin discard`. If the old mount had bug 4 too, its saved epochs
must be exported.
