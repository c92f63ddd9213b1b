# Bug 548: a mount hangs after the restore of replaced servers

Status: fixed, except for the limit in the [known issues](../../docs/known-issues.md).

Found by an independent tester (a model).

## Symptom

`stat` and `flush` wait instead of failing with `EIO`.

## Cause

The mount's map lists the restored servers as removed, so it never asks them to check its history.

## Fix

An attempt also asked the servers that the map of a bootstrap server names. It was undone because of bug 580. The
mount cannot distinguish a restore from a test of a backup on removed servers during an outage of the present ones,
and only waiting loses nothing in both cases.

With [`epochfs restore`](../cluster-ids.md), the operator says which it is. A server of a replacement tells the mount so when that asks its listed
addresses for a map. A mount that lists no restored server still waits, as in any outage.

## Tests

`tests/reproducers/operator/restore_after_server_replacement_hangs_mount.py` was an expected failure, and passes with a plan.

## Cost

None.

## Test of what remains

That of [bug 102](bug-102-restore-after-edge-replacement.md#test-of-what-remains), for a copy without a plan.
