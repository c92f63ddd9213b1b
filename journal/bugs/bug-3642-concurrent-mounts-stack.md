# Bug 3642: concurrent `mount` commands stack two mounts

Status: fixed.

Found by an independent tester (a model) who read the code, and shown by a developer (a model).

## Symptom

Both commands succeeded if they had different state directories, as they can beside the daemon of an earlier mount. One `umount` then left a mount.

## Cause

The last check of the mount point preceded the wait for the session.

## Fix

The daemon repeats that check just before mount(2). It holds an abstract socket name for the path across both, because opening the mount point could start an automount.

## Tests

`tests/reproducers/mount/concurrent_mounts_stack.py`

## Cost

Another user who binds that name delays a mount by 10 s. That case, and commands in different network namespaces, have only the repeated check.
