# Bug 3019: umount beside mount namespace saves nothing

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`umount` without the package's helper saves nothing while another mount namespace has a copy. The manual admits it, and no
complete fix is known.

## Tests

`tests/reproducers/leads/umount_beside_mount_namespace_saves_nothing.py`
