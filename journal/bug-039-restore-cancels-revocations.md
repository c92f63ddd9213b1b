# Bug 39: a restore cancelled later revocations

Status: partly fixed.

## Found by

An independent tester (a model).

## How it showed

A revoked credential mounted after the documented restore, while `credential list` called it revoked.

## Cause

The cluster kept revocations only in the shards, and the list read only the authority.

## Fix

Each server also stores the list in a file outside its data directory. A leader adopts its own server's
list before it serves a client. The leader of shard 0 exchanges lists with every server, so one surviving
file is enough.

For a restore onto new machines, every `credential revoke` repeats all revocations of the authority, and
`credential list` asks the cluster if it is given one.

## What remains

A restore that loses every such file needs the documented `credential revoke`. Without `--config`,
`credential list` shows only what the authority has recorded. The servers then have exactly the state of the backup,
so no server-side fix exists. Refusing to start without the file would break every restore onto new machines. Adopting
the lists of mounts would let a revoked server that one mount has trusted revoke all members. A case of
`test_revocation_survives_a_restore` is an expected failure.

## Tests

`tests/reproducers/permissions/restore_cancels_revocation.py` passes (one run).
`test_revocation_survives_a_restore` in `tests/cluster/test_revocation.py` fails on 0.2.0 and passes now.

## Cost

A new file and a new service id on servers. Older servers refuse that service, and the leader retries
each second.
