# Bug 113: rm of a name that fsck reports aborts the daemon

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

After a restore of only one shard, `rm` failed a `CHECK`.

## Cause

The object lacked the link to the directory that named it.

## Fix

Each unlink, `rmdir` and rename checks the link first, and fails with `EIO`.

## Tests

`tests/reproducers/operator/rm_crashes_mount_after_partial_restore.py` showed the bug on 0.2.0 for the tester,
and passed in one run with the fix.

## Cost

None.
