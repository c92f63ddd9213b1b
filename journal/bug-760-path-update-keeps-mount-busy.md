# Bug 760: an unused mount is busy beside another mount's renames

Status: open.

Found by an independent tester (a model).

## Symptom

Another mount keeps renaming directories that this mount has looked up. Although no program uses this mount, 13 of 18 unmounts
failed with `EBUSY`. No data is lost.

## Cause

By the code, `KernelNotifier::look_up_path` holds an `O_PATH` descriptor of the mount while it moves a dentry, which takes
round trips.

## Attempts

None was run.

## Tests

`tests/reproducers/mount/idle_mount_is_busy_beside_renames.py` is an expected failure. It is a race.
