# Bug 820: a hidden caller gets a false `EPERM` from a change to its supplementary group

Status: fixed.

Found by an independent tester (a model).

## Symptom

With the daemon in its own PID namespace, an owner's `chown` to one of its supplementary groups failed with `EPERM`.
That happened after another mount's `chmod`, and for `fchown` also after the caller's own change of the ACL.
[Processes](../../docs/processes.md#what-the-daemon-reads-from-proc) promises a restart of such a call, or `ESTALE` without a path.

## Cause

`set_attributes` repeats the kernel's check while `has_access_changed` holds, and took unknown groups for no membership.

## Fix

The kernel has checked the membership, unless it took the new group for the object's current one. So its decision stands if it
cannot have missed a change of that group. Otherwise the call restarts, as for other unknown groups. The owner is still checked again.

## Tests

`tests/reproducers/permissions/hidden_group_member_cannot_change_group.py` failed in 5 of 5 runs before the fix, and passes.
With `--remote-chgrp` it covers the restart.

## Cost

One flag per cached inode.

## Since the daemon needs root

No test can replace that script. Groups are unknown only where the kernel acts with other credentials than the thread's. io_uring has no `chown`, and overlayfs
changes nothing on a mount: it refuses one as its upper layer, which lacks `RENAME_WHITEOUT`.
