# Bug 548: a mount hangs after the restore of replaced servers

Status: fixed.

Found by an independent tester (a model).

## Symptom

`stat` and `flush` waited for good instead of failing with `EIO`.

## Cause

The mount's map listed the restored servers as removed, so it never asked them to check its history.

## Fix

While no member leads, the mount also tries the servers that the map of a bootstrap server names.

## Tests

`tests/reproducers/operator/restore_after_server_replacement_hangs_mount.py` failed before the fix, and passed in
one run with it.

## Cost

None.
