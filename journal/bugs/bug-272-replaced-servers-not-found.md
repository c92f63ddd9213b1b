# Bug 272: a mount never finds the servers that replaced all known ones

Status: fixed.

Found by an independent tester (a model).

## Symptom

After a cut, calls hung although `--server` listed a running server.

## Cause

A session used only the addresses of its map.

## Fix

After every fourth failed attempt, it asks another address of `--server` for a newer map.

## Tests

`tests/reproducers/operator/cut_mount_never_finds_replaced_servers.py` passes.

## Cost

None.

## Limit

A restored cluster has no newer map. A mount none of whose servers is in it waits until the remount
that the restore prescribes.
