# Bug 3945: an edge's third retirement deletes a retired log that it still awaits

Status: fixed. No release has it. It was a remainder of [bug 3686](bug-3686-earlier-damage-keeps-edge-log-retired.md).

Found by an independent tester (a model), by reading. Unit tests show it; it was not run on real edges.

## Symptom

An edge has retired two logs, and the later one only gives read errors. A third retirement deletes that log with its saved epochs. The edge also stopped
awaiting the later log once an operator had deleted the earlier one.

## Cause

An edge had two links, to its earliest and its latest retired log, and deleted all other logs to bound their space.

## Fix

Each retired log of an edge has a numbered link. A retirement deletes only the logs with a wrong checksum that follow the last awaited one. The logs move back from the latest to the earliest.

## Tests

`StorageDirectoryTest.EdgeKeepsEachRetiredLogWithReadErrors` and `EdgeAwaitsItsLaterLogAfterTheDeletionOfTheEarlierOne` fail without the fix.

## Cost

Each log with a lasting read error occupies its space until an operator deletes it. A retirement reads the previous retired log once more.
