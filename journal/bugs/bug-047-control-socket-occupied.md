# Bug 47: any user could occupy the control socket

Status: fixed.

## Found by

A reviewer (a model) who read the code.

## How it showed

With 256 idle connections of one user, root's `flush` failed. A user who had bound the name of the next
device kept the mount from starting.

## Cause

Abstract socket names have no permissions, and all users shared one limit on connections.

## Fix

The limit is per user. If another user has the name, the daemon appends a random suffix, and commands
find it in `/proc/net/unix` and check its owner. The unmount helper keeps a live `sync=ignore` mount that
it cannot flush; for the others the kernel waits.

## Tests

`test_connections_of_a_user_do_not_fail_a_flush_by_root` in `tests/cluster/test_control_commands.py`
fails on 0.2.0 and passes now. `WorksIfAnotherUserHasTheDefaultName` in `tests/mount` passes; it was not
run on the old code. The helper's refusal has no test.

## Cost

None.
