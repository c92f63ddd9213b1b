# Bug 887: a hidden caller's `chgrp` or write clears a set-group-ID bit without group execution

Status: a limit of FUSE, for a write with the credentials of an io_uring personality.

Found by an independent tester (a model).

## Symptom

A file had mode 2660 and a supplementary group of its hidden owner. After that caller's `chown` or `write` it had mode 660, whereas tmpfs
keeps the bit. The same happened before the fix of bug 821.

## Cause

By the code, `Caller::get_set_id_bits_to_clear` still takes unknown groups for no membership.

## Attempts

Unlike an ACL change, neither the SETATTR of a `chown` nor a direct WRITE carries the kernel's decision on this bit.
The branch `attempt-887` keeps the bit for unknown groups. The script's member then kept it, but so did its nonmember, whose bit ext4 clears.
Both send the same user, group and flags, from a thread that is root.

## Since the daemon needs root

Hidden callers are [refused](../root-only-daemon.md). A developer (a model) showed that an io_uring personality still has the effect: `/proc` has the
credentials of the thread, and not those of its request. Overlayfs cannot have it, because it refuses a mount as its upper layer.

An io_uring worker keeps the groups that its thread had when the worker started. In one run, the bit therefore stayed for a personality that had the
worker's user, but not the file's group. Linux gives a bit without group execution no effect on a regular file.

## Tests

`tests/reproducers/permissions/io_uring_personality_loses_set_group_id.py --write` is an expected failure.
