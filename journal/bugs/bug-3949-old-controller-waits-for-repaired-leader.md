# Bug 3949: `admin status --wait` never ends while a server of 0.4.0 leads shard 0 beside a repaired store

Status: fixed. It was a remainder of [bug 3883](bug-3883-status-wait-stops-upgrade-beside-old-repair.md), and no release had it.

Found by developers (models), in 1 of 21 runs of that bug's script.

## Symptom

As in bug 3883, if the server that is not upgraded takes the leadership of shard 0.

## Cause

That leader decides whether the cluster is settled, and release 0.4.0 waits for the preferred leader.

## Fix

Beside such a store, the command derives the result from the reported status, with the controller's own rules. It assumes unlimited capacity, so it misses no step that the controller can take.

## Tests

`tests/reproducers/operator/status_wait_never_ends_beside_old_repair.py --mixed` now also restarts the upgraded reference, so that the old server leads, and waits again. It fails without the fix.

## Cost

None. In such a cluster `--wait` can still time out if a replica cannot move for lack of capacity.
