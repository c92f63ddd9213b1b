# Bug 597: a dead mount's later epoch is readable before its rename reaches a kernel

Status: a limit.

Found by an independent tester (a model) who tested the fix of bug 543.

## Symptom

For a few round trips after a recovery, a mount read a later file while `getcwd` and `fchmod` used the old path and owner.

## Cause

The end of the session frees its leases and starts the updates at the same time.

## Failed attempt

The leases cannot wait for the updates, because a watcher needs them to answer. So a prototype made the watcher hold the
requests of all programs while an update of an owner or name was unanswered. The script then passed in three runs of three.

With three `mkdir` calls that waited in the parent of the renamed directory, `getcwd` gave the old path in three runs of three.
Only a lookup moves the kernel's dentry, and it needs the lock of the parent. A waiting `mkdir` holds that lock until its reply, which
can already reveal a later epoch. The prototype would also stop a whole mount while one update waits for a cut office. It was discarded.

## Tests

`tests/reproducers/faults/recovered_epoch_overtakes_watch_update.py` is an expected failure.

## Cost

Calls that the kernel completes alone use the old state during those round trips.

## Limit

In Linux 6.12, `getcwd` (`fs/d_path.c`) and the owner checks of `setattr_prepare` (`fs/attr.c`) send no request. `fuse_notify`
(`fs/fuse/dev.c`) can neither move a dentry nor set an owner, and `lookup_slow` (`fs/namei.c`) needs the lock that a waiting call
holds. That is why the prototype above failed.
