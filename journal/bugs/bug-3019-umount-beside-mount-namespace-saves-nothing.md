# Bug 3019: umount beside mount namespace saves nothing

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`umount` without the package's helper saves nothing while another mount namespace has a copy. The manual admits it, and no
complete fix is known.

## Cause

While another namespace has a copy, `umount(2)` only detaches one mount. The kernel sends DESTROY with the last reference, calls `umount_begin` only for `MNT_FORCE`, and does not revalidate the root of a FUSE
mount. So the daemon receives nothing before the call returns.

## Rejected fixes

None was built.

- Watching the mount table starts the save only after the return, so it shortens the window and does not close it.
- Holding a descriptor of the mount while anything is unsaved makes `umount` fail with `EBUSY`. The daemon cannot tell beforehand whether a copy will remain, so every `umount` just after a change would fail.
- Saving each mutation while a copy exists would end local speed on most machines with systemd.

## Tests

`tests/reproducers/leads/umount_beside_mount_namespace_saves_nothing.py`
