# Bug 652: the export of an idle session is always incomplete

Status: fixed.

Found by an independent tester (a model).

## Symptom

`admin export` failed after a restart of intact edges, for a mount that had written nothing.

## Cause

A regression of the fix of bug 549. An edge stored the client's history position only with a later record.

## Fix

The attachment stores it.

## Tests

`tests/reproducers/operator/export_of_idle_session_stays_incomplete.py` failed before the fix, and passed in one
run with it.

## Cost

One sync of the edge's log per session.
