# Bug 3319: `fsetxattr` ignores another mount's `chmod +t`

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- Script: `setxattr_ignores_new_sticky_bit.py`. Promises: "no looser permissions", "a racing call is checked again", "a call sees each completed change", "calls behave as on ext4".
- A user who does not own a directory overwrites its `user.*` attribute through a descriptor, 1 s after another mount's `chmod 1777` has returned. The change is committed. After `chmod -t` the call gives a false `EPERM`. A call with a path is correct.
- Cause (read): the kernel's `xattr_permission` tests its cached `S_ISVTX` before `inode_permission` refreshes the mode. `get_checked_access` (src/fuse/handlers/extended_attribute_handlers.cpp) repeats only the `W_OK` check, and a change of the mode does not update watchers.
- Fix: always repeat the sticky check in the daemon for a `user.*` change of a directory. The false `EPERM` needs a watch update, or a row in docs/posix.md.

## Fix

The daemon repeats the sticky check for each change of a directory's `user.*` attribute. The removal of a directory's sticky bit updates
its watchers like a `chown`, because their kernels refuse the call without a request.

## Cost

`chmod -t` of a directory that another mount uses waits for that mount.

## Tests

`tests/reproducers/history/setxattr_ignores_new_sticky_bit.py`
