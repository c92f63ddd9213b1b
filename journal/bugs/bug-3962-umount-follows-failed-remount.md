# Bug 3962: an `umount` just after a failed `remount,ro` saves nothing

Status: a limit. It is the remainder of bugs [3960](bug-3960-umount-precedes-restart-of-killed-hook.md) and [3961](bug-3961-umount-follows-writable-remount.md).

Found by a developer (a model).

## Symptom

Without the package's helper, `remount,ro` fails with `EBUSY` because a file is mapped through a bind mount. An `umount` in the next 250 ms returns without a save of the stores to that mapping.
They are lost if the daemon then dies. By the code, the same holds for a `write` through a descriptor that is still open, and for a mutation during the remount.

By the code, no `umount` beside a bind mount saves while the restart of a killed hook fails, or if the mount point was moved or covered at that restart.

## Cause

`group_pin_kill` closes accounting files until the file system has none. So no hook exists when the call returns, and a store to a mapped page sends no request that could wait for the next one.

## Attempts

The branch `attempt-3962` starts the next hook before it answers any FLUSH, as for a killed hook. `remount,ro` then closed each new hook, and had not returned after 15 s.

## Tests

`tests/reproducers/mount/umount_precedes_hook_restart.py --busy` is an expected failure.
