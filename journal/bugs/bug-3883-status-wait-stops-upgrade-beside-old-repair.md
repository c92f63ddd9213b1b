# Bug 3883: `admin status --wait` never ends during an upgrade beside a store that 0.4.0 has repaired

Status: fixed. It was a remainder of [bug 3524](bug-3524-status-wait-never-ends-beside-old-repair.md), and no release had it.

Found by a developer (a model).

## Symptom

The preferred leader has such a store, an upgraded reference leads, and the third server still runs 0.4.0. `--wait`, which precedes the upgrade of that server, times out.

## Cause

It waited for the replacement of the store, which begins only once all replicas are upgraded.

## Fix

`keeps_old_repair` also holds while a replica is not upgraded or does not answer.

## Tests

`tests/reproducers/operator/status_wait_never_ends_beside_old_repair.py --mixed` fails without the fix.

## Cost

None.
