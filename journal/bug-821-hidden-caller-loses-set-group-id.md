# Bug 821: a hidden caller's `cp -a`, ACL change or `chmod` drops the set-group-ID bit

Status: open.

Found by an independent tester (a model).

## Symptom

With the daemon in its own PID namespace, a user copied a 2770 directory of a supplementary group with `cp -a`. The command
succeeded, but the copy had mode 0770, and a new file in it got the user's primary group. Setting an access ACL had the same effect,
and so had `chmod 2770` after another mount's `chmod`.

## Cause

By the code, `Caller::may_keep_set_group_id` takes unknown groups for no membership. `change_acl` asks it for every access ACL, and
`set_attributes` while `has_access_changed` holds, although the kernel has already decided that for a `chmod`.

## Attempts

None was made. With `FUSE_SETXATTR_EXT` the kernel would send its decision for an ACL, as `FUSE_SETXATTR_ACL_KILL_SGID`.

## Tests

`tests/reproducers/permissions/hidden_group_member_loses_set_group_id.py` is an expected failure.
