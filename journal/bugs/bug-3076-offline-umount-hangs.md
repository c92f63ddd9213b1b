# Bug 3076: offline umount hangs

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A plain `umount` hangs without a network, although everything is committed.

## Tests

`tests/reproducers/mount/offline_umount_hangs.py`
