# Bug 3019: umount beside mount namespace saves nothing

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`umount` without the package's helper saved nothing while another mount namespace or a bind mount had the file system.

## Cause

`umount(2)` then only detaches one mount. The kernel sends DESTROY with the last reference, calls `umount_begin` only for `MNT_FORCE`, and does not revalidate the root of a FUSE
mount. So the daemon received nothing before the call returned.

## Fix

`cleanup_mnt` has one more step that waits for a file system: it closes each process accounting file that was opened through that mount (`acct_pin_kill` in `kernel/acct.c`).
That close sends a FLUSH, and the file does not keep the mount busy. The child process `unmount-hook` therefore makes a file without a name the accounting file of its own PID namespace.
The daemon treats the FLUSH as a save. It fails the STATFS of that file, so the kernel writes no record, and the machine's own accounting is unaffected.

The hook covers the daemon's mount point. The unmount of a copy waits only if it is the last mount, as on any file system. `mount -o remount,ro` without the helper saves, and ends the hook until its restart (bug 3841).

## Rejected fixes

- Watching the mount table starts the save only after the return.
- Holding a descriptor while anything is unsaved makes every `umount` just after a change fail with `EBUSY`.
- Saving each mutation while a copy exists would end local speed on most machines with systemd.

## Tests

`tests/reproducers/leads/umount_beside_mount_namespace_saves_nothing.py`, and `test_umount_beside_a_bind_mount_waits_for_the_save` in `tests/cluster/test_mount_shutdown.py`.

`test_call_with_a_relay_waits_for_the_save[umount]` had failed whenever another test's namespace held a copy of its mount.

## Cost

One sleeping process and one PID namespace for each writable mount. The hook needs `CAP_SYS_PACCT` and `CONFIG_BSD_PROCESS_ACCT`, which Debian's kernels have; otherwise the daemon logs a warning.
Bug 3427 has the cost for `umount -l`.
