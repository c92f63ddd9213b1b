# Bug 3960: an `umount` just after a kill of `unmount-hook` saves nothing

Status: fixed. It was the remainder of [bug 3643](bug-3643-killed-unmount-hook-is-not-restarted.md).

Found by a developer (a model).

## Symptom

Beside a bind mount, an `umount` between the kill and the restart returned without a save.

## Cause

The daemon answered the FLUSH of the dying hook while it started the next one. And an `umount` that waited for that FLUSH counted as a
[lazy one](bug-3427-lazy-umount-hangs-beside-mount-namespace.md) after 1 s, because it sleeps in `pin_kill` instead of `acct_pin_kill`.

## Fix

`UnmountHookGate` starts the save of that FLUSH only after the attempt to restart. An `umount` waits for the old hook until then, and the save follows it. The scan for lazy unmounts knows both functions.

## What remains

If the restart fails, as at `pids.max`, the mount has no hook until a later attempt succeeds. Holding the FLUSH that long would make a `remount,ro` sleep uninterruptibly.
A mount that was moved or covered gets no new hook. [Bug 3962](bug-3962-umount-follows-failed-remount.md) lists both.

## Tests

`tests/reproducers/mount/umount_precedes_hook_restart.py`, also with `--slow-save`. It stops the daemon's main thread, so the order is fixed. Both fail without the fix.

## Cost

None without a kill.
