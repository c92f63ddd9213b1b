# Bug 821: a hidden caller's `cp -a`, ACL change or `chmod` drops the set-group-ID bit

Status: fixed.

Found by an independent tester (a model).

## Symptom

With the daemon in its own PID namespace, a user copied a 2770 directory of a supplementary group with `cp -a`. The command
succeeded, but the copy had mode 0770, and a new file in it got the user's primary group. Setting an access ACL had the same effect,
and so had `chmod 2770` after another mount's `chmod`.

## Cause

`Caller::may_keep_set_group_id` takes unknown groups for no membership. `change_acl` asked it for every access ACL, and
`set_attributes` while `has_access_changed` held, although the kernel has already decided that for a `chmod`.

## Fix

For unknown groups, both follow the kernel's decision, under the condition of [bug 820](bug-820-hidden-chgrp-eperm.md).
The mount negotiates `FUSE_SETXATTR_EXT`, with which `fuse_set_acl` sends that decision.

## Tests

`tests/reproducers/permissions/hidden_group_member_loses_set_group_id.py` failed in 5 of 5 runs before the fix, and passes. It also
checks that a caller without the group loses the bit.

## Cost

Each SETXATTR is moved by 8 bytes in its buffer, because libfuse 3.14 expects the shorter layout.

## Since the daemon needs root

`tests/reproducers/permissions/io_uring_personality_loses_set_group_id.py` replaces that script. It sets an ACL with the credentials of an io_uring personality.
