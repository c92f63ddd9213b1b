# Bug 40: a create beside `chmod g+s` keeps the set-group-ID bit

Status: fixed.

Found by an independent tester (a model).

## Symptom

A user created a file with mode 02755 and the directory's group, of which the user is no member.

## Cause

`mode_strip_sgid` uses the kernel's copy of the parent, before the permission check refreshes it.

## Fix

`create_object` repeats that step with the leased parent.

## Tests

`tests/reproducers/permissions/waiting_create_keeps_set_group_id.py` finds 0 of 20 such files. The
`mknod` case of `tests/cluster/test_waiting_calls.py` fails on 0.2.0 and passes now.

## Cost

A caller outside the daemon's PID namespace, whose supplementary groups are unknown, loses the bit
if the parent's permissions have changed since the kernel first cached it.
