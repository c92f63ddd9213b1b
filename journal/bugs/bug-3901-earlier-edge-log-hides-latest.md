# Bug 3901: an edge's earlier retired log moves back first, and hides the later one

Status: fixed. No release has it. It was a remainder of [bug 3686](bug-3686-earlier-damage-keeps-edge-log-retired.md).

Found by an independent tester (a model).

## Symptom

A majority of the edges has retired two logs after read errors, and a mount has died with a saved file in the later ones. The earlier logs become readable
first. The recovery then ends without the file.

## Cause

The earlier log has an outdated record of the session, so the edge counts as one that has the session's log. Its return also removed the link to the later log.

## Fix

The earlier log stays retired while the later one gives read errors.

## Failed attempt

Waiting for every later log failed `StorageDirectoryTest.EdgeKeepsItsFirstRetiredLogWhenTheNextOneIsDamaged`: a log with a wrong checksum does not recover,
and would keep the only copy of an epoch retired. So such a log is not awaited, and what only a majority of such logs held is lost as before ([limit 3948](bug-3948-earlier-edge-log-hides-corrupt-one.md)).

## Tests

`tests/reproducers/faults/earlier_edge_log_hides_latest_retired_log.py` and `StorageDirectoryTest.EdgeMovesAnEarlierLogBackOnlyAfterTheLaterOne`

## Cost

If the later log stays unreadable, the earlier one moves back only after an operator has deleted the later one.
