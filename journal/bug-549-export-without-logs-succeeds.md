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

## Tests

`tests/reproducers/operator/export_after_restore_reports_no_epochs.py` failed before the fix, and passed in one run
with it.

## Cost

An export can be reported as incomplete although the one remaining log had every epoch.
