# Bug 70: a moved directory keeps its old parent

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

After another mount's move, `..` and `getcwd` followed the old parent, and a lookup gave `ELOOP`.

## Cause

The kernel follows its dentries without a request. Only a lookup of the new name moves one.

## Fix

A rename of a directory that another kernel knows returns once that daemon has looked up the new path.

- That lookup needs the locks of both parents, whose holders may wait for the writer's leases. So the writer answers
  recalls while it waits, and fences the parents in its own kernel, which does not have the rename yet.
- Two mounts that each wait in a rename hold the locks that the other's lookup needs. Such a mount answers after 0.4 s,
  and continues the lookup. A cluster-wide lock that fails one of the renames was rejected, because programs do not expect
  that error.
- The kernel checks a directory's permissions before it follows `..`. If that GETATTR finds another parent, it waits for the
  lookup. This covers expired sessions and writers before 0.3.0.

## What remains

After a [missed update](../../docs/kernel-caches.md#watched-objects), `getcwd` gives the old path until the lookup, because
`d_path` sends no request. `..` then does too for a caller that the daemon cannot inspect.

## Tests

`tests/reproducers/programs/known_moved_directory_keeps_old_parent.py` passes. In `tests/cluster/test_watches.py`,
`test_each_rename_reaches_the_other_kernel` failed before and passes. Others cover two renaming mounts and an expired
session, for which `getcwd` is an expected failure.

## Cost

Each rename of a directory that another kernel knows takes several round trips, during which path walks through its parents
wait on the renaming mount. Each watcher lists the new parent if the name has changed.

## Limit

In Linux 6.12, `getcwd` (`fs/d_path.c`) reads the dentries without a request or a timeout. A cut mount cannot learn of a move, and
no lease can make that call wait. Only blocking the rename until the cut ends would keep it right.
