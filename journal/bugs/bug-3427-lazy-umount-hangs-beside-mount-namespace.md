# Bug 3427: `umount -l` of a cut mount hangs beside a mount namespace

Status: fixed.

Found by an independent tester (a model), after the fix of bug 3019. No release had it.

## Symptom

`umount -l` of a cut mount with an unsaved change slept uninterruptibly until the network returned. The mount point was already detached, so `umount -f` could not end that.

## Cause

The FLUSH of the unmount hook waits for a save, and does not name the call that has removed the mount.

## Fix

Once that FLUSH has waited for 1 s, the daemon looks for the threads that sleep in `acct_pin_kill`. It ends the wait if it finds some, and each is known to be in another call than an unmount without `MNT_DETACH`.
That also frees the last user of a detached mount.

## Tests

`tests/reproducers/mount/lazy_umount_hangs_beside_mount_namespace.py`

## Cost

One scan of `/proc` for each second of such a wait. `umount -l` still waits for a stopped daemon (bug 3644), and beside another mount's waiting `umount`. If it removes the last mount, it waits for the save as in 0.4.0.
The scan misses a plain `umount` from outside the daemon's PID namespace, which a concurrent lazy one could then release.
