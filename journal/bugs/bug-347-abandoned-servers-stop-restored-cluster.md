# Bug 347: servers of an abandoned history stop the restored cluster

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

Servers that were added after the backup booted and probed the restored ones. Those elected no leader, even after the
others were stopped.

## Cause

A regression of the fix of bug 332. A probe from any leader with a diverged map silenced a server until the next
probe, and silent servers elect no leader that could send it.

## Fix

Such a server keeps sending, and names the map version from which the histories differ. Only a peer with a lower
version ignores it, because that peer could still join either history.

## Tests

`tests/reproducers/operator/returning_servers_stop_restored_cluster.py` failed 3 of 3 runs for the tester, and passes.
The script of bug 332 still passes.

## Cost

A field in `ReplicaHello`.
