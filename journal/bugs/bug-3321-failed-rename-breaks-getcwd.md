# Bug 3321: A `rename` that fails with `ENOENT` makes `getcwd` fail in its source directory

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- Script: `failed_rename_breaks_getcwd.py`. Promises: "working directories survive recalls", "calls behave as on ext4".
- Another mount has removed the target's parent. The `ENOENT` is right, but `getcwd` in the unchanged source then gives `ENOENT`, and `/proc/PID/fd` says `(deleted)`, until someone looks up its path. A plain `mv project staging/` beside a remote `rmdir staging` did it in 11 of 12 tries.
- Cause (inferred): `fuse_rename_common` calls `fuse_invalidate_entry` on both names after `ENOENT`, as after `EINTR`. `keep_dentry_after_signal` (src/fuse/handlers/entry_handlers.cpp) covers only `EINTR`. On 7.3 a source with a mount beneath it was not affected; I do not know why. Try 6.1 and 6.12, where the mounts may be detached.
- Fix: restart the call (`ESTALE`) and fail the removed parent's GETATTR, or look the source up again after the reply.

## Fix

The attributes of a removed directory get no timeout, and its permission check within `vfs_rename` fails with `ENOENT`, so the kernel sends no
RENAME. A RENAME that finds its target's parent removed restarts once.

## Tests

`tests/reproducers/history/failed_rename_breaks_getcwd.py`

## Cost

Each use of a removed directory sends a request. It was not measured.
