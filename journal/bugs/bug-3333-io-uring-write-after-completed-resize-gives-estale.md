# Bug 3333: an io_uring write gives `ESTALE` long after another mount's resize

Status: fixed. No release had it.

Found by an independent tester (a model), in the fix of [bug 3006](bug-3006-io-uring-append-beside-copy-overwrites-records.md).

## Symptom

A write by offset at a former size of the file failed, seconds after the resize had returned.

## Cause

An update leaves the kernel's size unconfirmed, and each former size then counted as one that the write could have taken.

## Fix

The former sizes are forgotten once the lock of the inode has been free at the raised size, and at the first `open`.

## Tests

`tests/reproducers/programs/io_uring_write_after_completed_resize_gives_estale.py`, also with `--append`

## Cost

None is known.
