# Bug 671: after a restore, the edges keep epochs that `admin discard` cannot free

Status: fixed.

Found by an independent tester (a model).

## Symptom

A mount ran through the restore, and sent its backlog to the emptied edge again. The edge still stored it after a successful `admin discard`.

## Cause

A shard never discarded a log whose client had used a later state of that shard. That rule keeps a copy of a backup from
discarding the original's saved epochs. For a session that began after the backup, `admin discard` failed.

## Fix

`admin discard` stores a discard with `is_forced` for every edge, to which the rule does not apply. No request of a client sets that
field. A leader remembers the logs that its latest listings have spared, and logs the command for each. So the command also
works for a session that the backup lacks, once the leader has listed its log, which takes up to a minute.

The discard cannot be automatic, because no server or mount can tell a restore from a copy whose original is in use.

## Tests

`tests/reproducers/operator/restore_leaves_refilled_edge_logs.py` failed without the fix, and passed 8 of 8 runs with it.
`Restore.OnlyAnAdministratorDiscardsTheEdgeLogsOfALaterState` also covers a session that the backup lacks, and fails without `is_forced`.

## Cost

On a copy that reaches the original's edges, `admin discard` now also erases the log of a session that has continued on the original.
The manual already forbade the command on a copy.
