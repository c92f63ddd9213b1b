# Bug 742: after a killed `fsetxattr`, its mount keeps the old change time

Status: fixed.

Found by an independent tester (a model).

## Symptom

The attribute committed, but `stat` gave the old change time on the mount of the killed caller.

## Cause

That of bug 740. Also, the request did not record which inode it had changed.

## Fix

That of bug 740. SETXATTR and REMOVEXATTR record their inode.

## Tests

`tests/reproducers/programs/killed_fsetxattr_keeps_old_change_time.py` fails without the fix, and passes with it.

## Cost

One invalidation and one refresh after each such call that is killed or fails. Not measured.
