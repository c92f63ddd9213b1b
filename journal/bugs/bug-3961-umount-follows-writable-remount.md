# Bug 3961: an `umount` after `remount,rw` saves nothing

Status: fixed. It was a remainder of [bug 3841](bug-3841-remount-removes-unmount-hook.md).

Found by a developer (a model).

## Symptom

Without the package's helper and beside a bind mount, an `umount` within 250 ms of a `remount,rw` returned without a save. If the mount had started with `ro`, each later one did.

## Cause

Only a poll restarted the hook, and a mount that had started with `ro` did not poll.

## Fix

Once the hook's file is closed, or if the mount has started with `ro`, the next mutation or open for writing waits for one attempt to start a hook. That request would make a running `remount,ro` fail anyway.

## Tests

`tests/reproducers/mount/umount_precedes_hook_restart.py` with `--remount` and with `--read-only`. Both fail without the fix.

## Cost

That one call waits for the start of a process. After an `umount` of the daemon's mount point, the first change through another mount can wait for a read of the mount table.
[Bug 3962](bug-3962-umount-follows-failed-remount.md) remains.
