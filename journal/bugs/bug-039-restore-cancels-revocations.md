# Bug 39: a restore cancelled later revocations

Status: fixed, except for the limit in the [known issues](../../docs/known-issues.md).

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

## Without any revocation file

The servers then have exactly the state of the backup, so no server-side fix exists. Adopting the lists of mounts would let a revoked
server that one mount has trusted revoke all members. [`epochfs restore`](../cluster-ids.md) therefore needs the authority, and its plan
carries the revocations. That case of `test_revocation_survives_a_restore` was an expected failure, and passes with a plan.

## Failed attempt

In a prototype, each server always wrote the file, and refused to start with data but without it. That kept the revoked
credential out. It also stopped both passing cases of `test_revocation_survives_a_restore`: the documented restore onto new
machines, and a restart in which only one server had its file. An older copy of the file would still pass that check. It was discarded.

Servers that start from the backup alone have the same input whether or not a credential was revoked later. They can only
admit that credential in both cases, or refuse it in both.

## Tests

`tests/reproducers/permissions/restore_cancels_revocation.py` passes (one run).
`test_revocation_survives_a_restore` in `tests/cluster/test_revocation.py` fails on 0.2.0 and passes now.

## Cost

A new file and a new service id on servers. Older servers refuse that service, and the leader retries
each second.

## Test of what remains

That of [bug 102](bug-102-restore-after-edge-replacement.md#test-of-what-remains), for a copy without a plan.
