# Bug 396: a killed `rename` or `rmdir` detaches the mounts beneath its directory

Status: fixed.

Found by an independent tester (a model).

## Symptom

The call had changed nothing, but a tmpfs was unmounted and `getcwd` failed.

## Cause

`fuse_rename_common` and `fuse_rmdir` call `d_invalidate` after `EINTR`.

## Fix

Such a request for a directory fails with `ECANCELED`, which its killed caller never sees.

## Tests

`tests/reproducers/programs/killed_unapplied_rename_detaches_mounts.py` passes.

## Cost

None: only the error code of a killed call changes.
