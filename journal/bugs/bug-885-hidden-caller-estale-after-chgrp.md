# Bug 885: a hidden caller keeps getting `ESTALE` after another mount's `chgrp`

Status: fixed.

Found by an independent tester (a model).

## Symptom

After another mount had changed the group of a closed file, its hidden owner got `ESTALE` from every `chown` to a supplementary
group, `chmod` with the set-group-ID bit, and `setxattr` of an ACL on a set-group-ID file. The calls had paths, and nothing ran beside them.

A `stat` ends that, so `setfacl` succeeds. But the error returns after the caller's own change of the ACL, also for `fchown` and `fchmod`.

Before the fix of bugs 820 and 821, `chown` gave `EPERM` and the other two calls succeeded.

## Cause

`is_kernel_group_current` relies on a restart. But the restart's lookup confirmed the permissions only of an open file, and
`may_have_old_group` was never reset. The test of that restart used a directory.

## Fix

The lookup of a caller from another PID namespace also confirms a closed file whose group has changed. A confirmation resets the flag.

## Tests

`tests/reproducers/permissions/hidden_caller_gets_estale_after_remote_chgrp.py` failed in 5 of 5 runs before the fix, and passes.
A daemon without root and overlayfs were not tested. By the code, they can still give `ESTALE`.

## Cost

Such a lookup waits for one local refresh of the attributes.

## Since the daemon needs root

`tests/reproducers/permissions/overlay_gives_estale_after_remote_chgrp.py` replaces that script, with a mount as the lower layer of overlayfs. It passed in 13 of
13 runs. Overlayfs refuses a mount as its upper layer.
