# Bug 740: after a killed `fchown`, the former owner can still change the mode

Status: fixed.

Found by an independent tester (a model).

## Symptom

An `fchown` of a read-only descriptor was killed while it waited for its save. It committed, but on that mount the former
owner could still `chmod` the file.

## Cause

That wait did not mark the request as applied, so the update of bug 395 was skipped. The daemon had recorded the new owner as
known to the kernel and skipped its own check, while the kernel kept the old owner after `EINTR`.

## Fix

A request that waits for its save counts as applied, also a direct write with `O_DSYNC`. If an applied change of attributes
is killed or fails, the daemon marks the permissions of the inode as unconfirmed and invalidates its attributes before the
reply. It then expires the names of the inode and refreshes it.

## Tests

`tests/reproducers/programs/killed_fchown_keeps_old_owner.py` fails without the fix, and passes with it.

## Cost

One invalidation and one refresh after each such call that is killed or fails. Not measured.
