# Bug 3946: a recovery accepts a replacement log that the mount had not refilled

Status: fixed. It was a remainder of [bug 3900](bug-3900-edge-read-errors-lose-file-of-old-mount.md).

Found by a developer (a model), by reading. A simulation shows it; it was not run on real edges.

## Symptom

A majority of a running mount's edges retires its logs after read errors. The mount attaches to the new logs, and dies before it has sent its saved epochs again.
The recovery ends without them, although the retired logs have them.

## Cause

An attachment alone made an edge count as one that has the session's log.

## Fix

An edge stores the mount's sealed sequence of the first attachment, and syncs it before it replies. While the log ends before that sequence, the edge does not forget it, and reports it.
Such an edge counts as a lost disk if any edge has a retired log, unless another log reaches that sequence ([bug 3992](bug-3992-refilling-edges-block-recovery.md)). Mounts of earlier releases send that sequence too.

## Tests

`SessionEnd.ARecoveryAwaitsRetiredLogsIfTheClientHasNotRefilledTheirReplacements` fails without the fix. `ARecoveryAcceptsRefilledLogsBesideRetiredOnes` is its control.

## Cost

One stored and one transmitted field. If a mount dies while it fills a majority of its edges for the first time, one of them has a directory `damaged/`, and no edge has its last sealed epoch, its session needs `admin evict` or
a restart of that edge without the directory.
