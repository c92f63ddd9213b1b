# Bug 3948: a recovery takes an edge's earlier log for its corrupt later one

Status: a limit. It is the remainder of [bug 3901](bug-3901-earlier-edge-log-hides-latest.md).

Found by a developer (a model), by reading. A simulation shows it.

## Symptom

A mount dies, and a saved epoch is only in edge logs that are then retired. On one such edge the log has a wrong checksum, and an earlier retired log of the same session moves back.
That edge counts as one with the session's log, so the recovery can end without the epoch instead of waiting for `admin evict`. A majority of the edges' disks
is then damaged, which exceeds the fault limits.

## Cause

The earlier log has an outdated record of the session. The recorded disk ids do not expose it, because a mount that is cut off from the servers also uses disks that they have not recorded.

## Failed attempt

See bug 3901: awaiting the corrupt log keeps an intact earlier one retired for good, with the only copy of other epochs.

## Tests

`SessionEnd.ARecoveryDoesNotTakeEarlierLogsForCorruptLaterOnes` is the expected failure.
