# Bug 3640: a read error of spilled epochs aborts the daemon, and a hung disk blocks it

Status: fixed.

Found by an independent tester (a model) who read the fix of [bug 3086](bug-3086-cut-with-dirty-mapping-exceeds-memory-limit.md). No release had it.

## Symptom

If the file of spilled epochs was unreadable or damaged, the daemon aborted, even if the edges had each epoch. By the code, the event loop also waited for reads and for the close of that file.

## Cause

`StoredChangeSet::load_data` had no error result, and tasks called it.

## Fix

Only background jobs read the file, and a thread closes it. An unreadable epoch is treated like a rejected one: the earlier epochs commit, the session ends, and its recovery takes
the rest from the edges. What they lack is discarded with `EIO` and a report. The records of a spilled epoch stay in memory without its data, so that report needs no disk.
A mount that cannot supply an epoch to the recovery of its expired session stops offering it, because the recovery would wait for minutes.

## Tests

`SpilledEpochs.*` and `UnsavedSpilledEpochs.*` truncate the file, with and without copies on the edges. Three of those four cases abort without the fix. No test hangs the reads.

## Cost

A spilled epoch reaches an edge one background job later. A transient read error ends the session too, with its locks.
