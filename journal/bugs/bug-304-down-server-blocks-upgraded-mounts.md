# Bug 304: a server that is down during an upgrade blocks upgraded mounts

Status: refused configuration.

Found by an independent tester (a model) who tested the fix of [bug 13](bug-013-mount-on-partly-upgraded-cluster.md).

## Symptom

One of five 0.2.0 servers died, and the others were upgraded. No 0.3.0 mount could start.

## Cause

A mount needs format version 3, which waits for every server that is not removed.

## Fix

None: the wait protects saved data. The server may return with 0.2.0, lead a shard, and reject or
misread what a new mount has saved. Excluding it means raising the format, which would end the
documented right to roll back until the last server is upgraded. The mount names the server and the
remedy: start it with the new release, drain it, or replace it. Mounts of the previous release keep
working and can start.

Letting the mount use format version 2 was considered too. It relies on the servers to recover the edges of a session
that it closes with uncommitted saves, and a returning 0.2.0 leader would discard them. Such a session would also
have no watches, so it could overwrite the appends of other mounts.

## Tests

`upgraded_mount_names_down_server.py` checks the message, and that the mount
works once the server has started.

## Cost

Availability of new mounts during such an upgrade.

## Test of what remains

`tests/reproducers/operator/down_server_blocks_upgraded_mount.py` is an expected failure.
