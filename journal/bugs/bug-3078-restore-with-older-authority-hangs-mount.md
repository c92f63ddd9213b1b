# Bug 3078: restore with older authority hangs mount

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After `restore --replace` with an older authority, old mounts hang instead of giving `EIO`.

## Tests

`tests/reproducers/operator/restore_with_older_authority_hangs_mount.py`
