# Bug 3841: `remount,ro` removes the unmount hook

Status: fixed.

Found by an independent tester (a model) in the code, and shown by a developer (a model).

## Symptom

Without the package's helper, `remount,ro` and `remount,rw` made a later `umount` beside a bind mount return without a save. So did a `remount,ro` that failed with `EBUSY`.

## Cause

That call first closes the accounting files of the file system. The process `unmount-hook` stays, and the daemon watched only its exit.

## Fix

The daemon also watches the RELEASE of that file. It then tries to start a new hook every 250 ms, while its mount is on the mount point and as soon as it is writable.
That also repeats a restart that has failed, as at `pids.max`. An immediate restart could make the running `remount,ro` fail.

## Tests

`tests/reproducers/mount/remount_removes_unmount_hook.py`, also with `--busy`.

## Cost

The daemon reads the mount table four times a second while such a mount is read-only. Bugs [3961](bug-3961-umount-follows-writable-remount.md) and [3962](bug-3962-umount-follows-failed-remount.md) are its remainders.
