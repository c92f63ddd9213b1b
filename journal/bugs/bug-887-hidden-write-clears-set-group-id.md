# Bug 887: a hidden caller's `chgrp` or write clears a set-group-ID bit without group execution

Status: unreachable.

Found by an independent tester (a model).

## Symptom

A file had mode 2660 and a supplementary group of its hidden owner. After that caller's `chown` or `write` it had mode 660, whereas tmpfs
keeps the bit. The same happened before the fix of bug 821.

## Cause

By the code, `Caller::get_set_id_bits_to_clear` still takes unknown groups for no membership.

## Attempts

None was built. Unlike an ACL change, neither the SETATTR of a `chown` nor a direct WRITE carries the kernel's decision on this bit.
Keeping it for unknown groups would keep it for a nonmember too.

## Tests

`tests/reproducers/permissions/hidden_chgrp_clears_set_group_id.py` is an expected failure.

## Resolution

What remained needs a hidden caller or a daemon without root. Both are [refused](../root-only-daemon.md), and
`tests/cluster/test_refused_callers.py` replaces the tests that used them.
