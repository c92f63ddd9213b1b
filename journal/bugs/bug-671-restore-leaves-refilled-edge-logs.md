# Bug 671: after a restore, the edges keep epochs that `admin discard` cannot free

Status: fixed, except for the limit in the [known issues](../../docs/known-issues.md).

Found by an independent tester (a model).

## Symptom

A mount ran through the restore, and sent its backlog to the emptied edge again. The edge still stored it after a successful `admin discard`.

## Cause

A shard never discards a log whose client has used a later state of that shard.

## Fix

The servers of [`epochfs restore`](../cluster-ids.md) with `--replace` make the edges discard all logs of the replaced cluster ids.

The rule above keeps a copy of a backup from discarding the original's saved epochs. A final discard must not override it,
because any request of the session's client also makes the discard final.

## Failed attempts

`admin discard` stored a forced discard, to which that rule did not apply. It freed the space, but on a copy of a backup it erased
the saved epochs of a session of the original, so it was reverted. An edge cannot refuse only that case: once the client has died, it
has the same log and gets the same requests after a restore as from a copy whose original is stopped or unreachable.

## Tests

`tests/reproducers/operator/restore_leaves_refilled_edge_logs.py` was an expected failure, and passes with a plan.
`Restore.AdminDiscardOnACopyKeepsTheEdgeLogOfASessionThatUsedALaterState` checks that the original keeps its epochs.

## Test of what remains

That of [bug 102](bug-102-restore-after-edge-replacement.md#test-of-what-remains), for a copy without a plan.
