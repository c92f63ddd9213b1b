# Bug 81: `fchmod` refuses the owner that another mount has set

Status: a limit of FUSE.

Found by an independent tester (a model).

## Symptom

`fchmod`, `futimens` and `fchown` gave `EPERM` to the new owner of an open file or directory.

## Cause

`setattr_prepare` checks the kernel's copy of the owner before any request, even after an invalidation.

## Fix

A `chown` of a [watched](bug-052-sendfile-stops-at-old-size.md) object returns once each watcher has refreshed its kernel.
Unlike a resize, it delays no recall meanwhile, so the watcher uses an ordinary refresh under a lease. No request reports a
working directory or a mount point, so every directory that a kernel knows is watched. Since 0.4.1, so is each FIFO, socket and device, whose `open` sends no request.

## What remains

No request reports an `O_PATH` descriptor or a bind mount of a regular file either. Watching every known
file would cover them. It was rejected, because `chown -R` would take several round trips for each file that another
mount has only listed. A prototype of it fixed the case of `O_PATH`. But a watch has no kind, so appends to a file that another mount had closed kept waiting for that
mount (`test_appends_are_local_again_after_the_last_close`), and it was withdrawn. The cases of a [missed update](../../docs/kernel-caches.md#watched-objects) remain too.

## Tests

`tests/reproducers/programs/known_fchmod_refuses_new_owner.py` passes. `test_each_chown_reaches_the_other_kernel` in
`tests/cluster/test_watches.py` failed before, and passes. `test_a_chown_reaches_a_file_that_has_only_an_o_path_descriptor`
is an expected failure.

## Cost

A `chown` of a file that is open elsewhere, or of a directory or special file that another kernel knows, takes four or more round trips.

## Kernel source (6.12.124)

`fuse_do_setattr` (fs/fuse/dir.c) calls `setattr_prepare` (fs/attr.c) first, which checks `i_uid` without a request. Only a mount without
`default_permissions` skips that, and then cached path walks check nothing. No notification sets an owner, and an expired mount cannot learn it.
For `O_PATH` descriptors, the rejected watch of every known file would work, so that part is a trade-off.
