# Bug 135: a mount command in another network namespace aborted the live mount

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

Open descriptors got `ENOTCONN`.

## Cause

A missing listener on the abstract socket counted as a dead daemon.

## Fix

A mount is dead only if `statfs` also fails with `ENOTCONN` or `ECONNABORTED`.

## Tests

`tests/reproducers/leads/mount_from_other_network_namespace_aborts_live_mount.py` passes (one run).

## Cost

In another namespace, the command waits while the live mount does.
