# Bug 86: a daemon without a free descriptor returns `EACCES`

Status: fixed.

Found by an independent tester (a model).

## Symptom

A member of a file's group was refused while the daemon was at its `RLIMIT_NOFILE`.

## Cause

The daemon could not read `/proc`, and counted the caller as a member of no supplementary group.

## Fix

The call restarts, and the kernel decides; see [bug 42](bug-042-unconfirmed-permission-check.md).

## Tests

`tests/reproducers/faults/descriptor_limit_denies_group_member.py` passes.

## Cost

One restart.
