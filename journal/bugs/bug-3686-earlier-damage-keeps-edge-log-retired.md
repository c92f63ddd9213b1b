# Bug 3686: an edge whose log was once damaged never moves a later retired log back

Status: fixed. It was a remainder of bug 3340.

Found by an independent tester (a model).

## Symptom

Each edge has once found a flipped bit in its log. After later read errors at a start have ended, a dead mount's saved files stay blocked.

## Cause

An edge linked only its earliest retired log, and that link never ends if the log stays damaged.

## Fix

`current/latest-retired-log` links to the other log that an edge keeps. It moves back first, so the records stay in order. Linking only a log with read errors
was rejected, because an unreadable sector can be permanent too.

## Tests

`tests/reproducers/faults/earlier_damage_keeps_edge_log_retired.py` and `StorageDirectoryTest.EdgeMovesItsLatestRetiredLogBackBesideOlderDamagedOnes`.

## Cost

An edge reads two damaged logs every 256 s instead of one. It kept no retired log between its earliest and its latest, until [bug 3945](bug-3945-third-retirement-deletes-awaited-edge-log.md).
