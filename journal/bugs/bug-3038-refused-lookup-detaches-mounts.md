# Bug 3038: a refused lookup detaches mounts

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On 6.1 and 6.12, a refused lookup detaches the mounts beneath the name.

## Cause

On Linux 6.1 and 6.12, each error of a revalidation except `ENOMEM` and `EINTR` invalidates the dentry.

## Fix

If the LOOKUP of a known directory fails, the daemon reads the mount tables. If a mount may be beneath that name, the error is `ENOMEM`, as for a
caller outside the PID namespace. That covers every error except `ENOENT` and `ESTALE`, which mean that the name has changed.

## Tests

`tests/reproducers/kernels/refused_lookup_detaches_mounts.py`

## Cost

Such a call gets `ENOMEM` instead of `EACCES` or `EIO`, on every kernel. Each failed lookup of a known directory reads the mount tables.
