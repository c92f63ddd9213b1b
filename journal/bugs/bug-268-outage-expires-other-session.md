# Bug 268: the outage of one shard expires a session on another

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A mount lost its locks on healthy shards.

## Cause

A recall waited for a pending mutation, which waited for the failed shard. The coordinator counted that time
against the client.

## Fix

The time does not count while a shard has yet to apply a part of the session, or to answer a request that
waits for no other session.

## Tests

`tests/reproducers/history/shard_outage_expires_healthy_session.py` showed the bug on 0.2.0 for the tester,
and passed in one run with the fix.

## Cost

The waiter of such a recall waits until the shard returns.
