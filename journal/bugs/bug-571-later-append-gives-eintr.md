# Bug 571: an append fails with `EINTR` long after another mount's

Status: fixed.

Found by an independent tester (a model).

## Cause

The update had raised the kernel's size. The refresh for the append raised it to the same size again, which
counted as a change during that call; see [bug 66](bug-066-cached-append-at-old-offset.md).

## Fix

It does not count if the inode's lock has been free since the kernel got that size.

## Tests

`tests/reproducers/programs/append_after_completed_append_gives_eintr.py`.

## Cost

None.
