# Bug 578: the export of an old mount's session is always incomplete

Status: fixed.

Found by an independent tester (a model).

## Symptom

`admin export` failed for a 0.2.0 mount, although all edges had its log.

## Cause

A regression of the fix of bug 549. An edge reports a log only if its client has sent a history position.

## Fix

An edge also reports a log that has an epoch or a watermark. A first fix required the majority of logs only for clients from
0.3.0 on, which left bug 549 open for older ones.

## Tests

`tests/reproducers/operator/export_of_old_mount_stays_incomplete.py` failed before the fix, and passed in one run
with it.

## Cost

See bug 549.
