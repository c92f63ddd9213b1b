# Bug 303: a restored copy discards the saved epochs of a mount that died before the backup

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A backup was started on another address before the original. The original then lacked a file that a dead mount had
saved.

## Cause

The copy recovered the session, committed the file to its own disk, and discarded the log on the edges. It cannot be
told from the original after a move to a new address.

## Fix

A discard is final only if the client has used the leader that ended its session, if the client returns later, or if an
administrator runs `admin discard`. After any other, the edge keeps the epochs and serves them to a later recovery.
Edges before 0.3.0 discard at once.

## Failed attempts

The first fix let a full edge drop such logs, which still lost the saves and caused bug 534. Dropping only the epochs that
preceded the expiry is wrong too: a copy can commit a tail of the Raft log that the original truncates.

## Tests

`tests/reproducers/operator/restored_copy_discards_epochs_of_dead_mount.py` was an expected failure, and passes. So do
`Restore.TheOriginalRecoversASessionThatACopyHasRecovered` and
`EdgeStorage.RetainedLogSurvivesRestartsAndAFullEdgeUntilItsFinalDiscard`.
`Restore.EdgesKeepALogThatANewLeaderHasRecoveredUntilItsClientReturns` and
`Eviction.DiscardFreesTheLogOfADeadClientThatANewLeaderHasRecovered` cover the release of the space.

## Cost

A field in the discard and in the records of edges and shards. If a mount dies and its shard's leader changes before the
recovery ends, its uncommitted epochs occupy the edges until `admin discard`. The leader logs that command.
