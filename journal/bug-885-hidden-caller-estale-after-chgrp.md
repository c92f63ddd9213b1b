# Bug 885: a hidden caller keeps getting `ESTALE` after another mount's `chgrp`

Status: open.

Found by an independent tester (a model).

## Symptom

After another mount had changed the group of a closed file, its hidden owner got `ESTALE` from every `chown` to a supplementary
group, `chmod` with the set-group-ID bit, and `setxattr` of an ACL on a set-group-ID file. The calls had paths, and nothing ran beside them.

A `stat` ends that, so `setfacl` succeeds. But the error returns after the caller's own change of the ACL, also for `fchown` and `fchmod`.

Before the fix of bugs 820 and 821, `chown` gave `EPERM` and the other two calls succeeded.

## Cause

By the code, `is_kernel_group_current` relies on a restart. But the restart's lookup confirms the permissions only of an open file
(`confirm_found_owner`), and `may_have_old_group` is never reset. The test of that restart uses a directory, which it does confirm.

## Attempts

None was made.

## Tests

`tests/reproducers/permissions/hidden_caller_gets_estale_after_remote_chgrp.py` is an expected failure.
