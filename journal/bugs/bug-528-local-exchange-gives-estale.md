# Bug 528: exchanges of watched directories on one mount fail with `ESTALE`

Status: fixed.

Found by an independent tester (a model).

## Symptom

Four processes exchange directories that an idle mount has open, and some calls fail.

## Cause

A rename that waits for its watchers expires the names of both parents. The daemon remembered the inode of each such name
until it had held the directory's lock. If a queued rename got that lock first, the daemon compared with the inodes from
before the first rename. It restarted the call for an outdated dentry, or gave it a placeholder that failed its permission
check. Two of those used up the restart. The fix of bug 70 had introduced this.

## Fix

A rename or removal ends the records of its names, because the kernel replaces those dentries before it releases the lock.

## Failed attempts

With a fence that expired no name, 2 of 240 exchanges still failed.

## Tests

`tests/reproducers/mount/local_exchanges_give_estale.py` passes. Its debug log had 20 restarts in 9 rounds before, and has
none in 20 rounds now.

## Cost

Two lookups in a table that is normally empty, per rename.
