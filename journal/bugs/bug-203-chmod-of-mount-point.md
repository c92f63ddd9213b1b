# Bug 203: `chmod` of a mount point refuses its new owner

Status: fixed.

Found by an independent tester (a model).

## Symptom

After another mount's `chown` of the root of a `subdir` mount, its new owner got `EPERM` from
`chmod` and `utimensat` until a `stat`.

## Cause

`setattr_prepare` uses the kernel's copy of the owner. A walk that ends at the root of a mount sends
no request before that.

## Fix and cost

Those of bug 81, with the same limits.

## Tests

`tests/reproducers/mount/new_owner_cannot_chmod_mount_root.py` passes.
