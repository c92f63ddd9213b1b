# Bug 549: `admin export` succeeds although no edge has the session's log

Status: fixed.

Found by an independent tester (a model).

## Symptom

After a restore had emptied the edges, it reported a complete export of 0 epochs.

## Cause

Answers from all edges counted as complete, whatever they still stored.

## Fix

An export is complete only if a majority of the edges has the log. Otherwise it writes what it found, and fails.
The restore's steps now begin with that export.

A mount before 0.3.0 sends no history position, so its log counts if it has an epoch or a watermark, or if the mount
has attached to it since the edge started.

## Tests

`tests/reproducers/operator/export_after_restore_reports_no_epochs.py` failed before the fix, and passed in one run
with it. So did `export_of_old_mount_after_restore_succeeds.py`.

## Cost

An export can be reported as incomplete although the one remaining log had every epoch. So is the export for a mount before 0.3.0 after a
restart of its edges, if that mount has written nothing or those edges are older than 0.3.0.
