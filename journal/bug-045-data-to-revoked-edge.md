# Bug 45: a cut mount sends data to a revoked edge

Status: partly fixed.

## Found by

An independent tester (a model).

## Symptom

An edge that was revoked during a cut, and started after the lease, received a file.

## Cause

The client filled each reconnected edge, although it could not learn of revocations.

## Fix

A connection carries epochs only if the lease has been valid since the edge first answered on it. An older
connection still gets the last epoch, whose mutations were accepted within the lease. Otherwise a cut would
lose them.

## Tests

`tests/reproducers/permissions/cut_mount_sends_to_revoked_edge.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix.

## Cost

None. An edge without which there is no majority is still filled, because durability takes precedence (bug
292).
