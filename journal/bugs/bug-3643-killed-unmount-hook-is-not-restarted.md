# Bug 3643: nothing restarts a killed `unmount-hook`

Status: fixed.

Found by an independent tester (a model) who read the fix of bug 3019, and shown by a developer (a model).

## Symptom

After a `SIGKILL` of that process, `umount` beside another mount namespace returned without a save, as in 0.4.0.

## Cause

The daemon did not watch its child.

## Fix

The main thread also waits for the end of the hook's socket, and starts a new hook while the mount is on its mount point.

## Tests

`tests/reproducers/mount/killed_unmount_hook_is_not_restarted.py`

## Cost

None. [Bug 3960](bug-3960-umount-precedes-restart-of-killed-hook.md) was its remainder.
