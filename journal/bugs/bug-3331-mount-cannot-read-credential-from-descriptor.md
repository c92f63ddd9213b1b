# Bug 3331: a background mount cannot read `--credential /dev/fd/N`

Status: fixed. No release had it.

Found by an independent tester (a model).

## Cause

The first fix of bug 3091 closed the inherited descriptors just after the `fork`.

## Fix

The daemon lists them before the `fork`, and closes them when it is ready.

## Cost

None.

## Tests

`tests/reproducers/operator/mount_cannot_read_credential_from_descriptor.py`
