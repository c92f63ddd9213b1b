# Bug 671: after a restore, the edges keep epochs that `admin discard` cannot free

Status: open.

Found by an independent tester (a model).

## Symptom

A mount ran through the restore, and sent its backlog to the emptied edge again. The edge still stored it after a successful `admin discard`.

## Cause

A shard never discards a log whose client has used a later state of that shard.

## Fix

None was built. That rule keeps a copy of a backup from discarding the original's saved epochs. A final discard must not override it,
because any request of the session's client also makes the discard final. A fix needs a stored field that only
`admin discard` sets. To avoid the bug, unmount the mounts before the edges start.

## Tests

`tests/reproducers/operator/restore_leaves_refilled_edge_logs.py` is an expected failure.

## Cost

Each such mount's backlog occupies the edges until they are emptied again.
