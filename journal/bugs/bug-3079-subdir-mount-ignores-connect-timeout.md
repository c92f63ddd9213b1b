# Bug 3079: subdir mount ignores connect timeout

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A `subdir=` mount ignores `connect_timeout`.

## Tests

`tests/reproducers/mount/subdir_mount_ignores_connect_timeout.py`
