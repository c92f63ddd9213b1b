# Bug 18: `flush` flushed the wrong mount through a symlink

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

A link in one mount led into another. `flush` of a path through it succeeded, and the change was lost
with that daemon.

## Cause

Commands resolved no link inside an epochfs mount, so that a blocked mount could not block them.

## Fix

`flush`, `fsck` and `recover` let the kernel resolve the path, or its longest existing prefix, and select
the mount by device number. `status` and `stats` must neither wait nor recall, so the daemon resolves the
links that it has cached for them. `recover` does the same if a discard fails the lookup. For other links, the
shard adds the committed target to its path report, which takes no lease.

The servers resolve no names for a restricted credential without a path check, which can wait for a recall. With such a
credential, without a connection, or for a user who may not see paths, the command lets the kernel resolve the path in a child
process. If that takes 2 s, the command fails. Failing at once was rejected, because workstations have restricted credentials, and
`status` of a blocked path is how their users find the blocker. For that reason `status` also prints its report before it fails.
`restricted_status_follows_no_symlink.py` and `disconnected_status_follows_no_symlink.py` fail on 0.3.0.

## Tests

`tests/reproducers/operator/flush_follows_no_symlink_to_other_mount.py` passes (one run).
`test_commands_follow_symlinks_to_another_mount` in `tests/cluster/test_control_commands.py` fails on
0.2.0 and passes now. `test_status_follows_a_symlink_that_the_mount_has_not_cached` failed before the path
report had the target.

## Cost

`flush` of a path below the mount point needs search permission, and waits like any lookup.

`flush .` and `fsck .` fail in a working directory that a discard has made unusable. They work on the mount
point.
