# Bug 3075: remount fails while container runs

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`mount` fails after `umount` while a container holds the old mount.

## Tests

`tests/reproducers/mount/remount_fails_while_container_runs.py`
