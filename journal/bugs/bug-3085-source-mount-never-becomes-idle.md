# Bug 3085: source mount never becomes idle

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A mount with `open_requests=off` never becomes idle, which the manual does not say.

## Tests

`tests/reproducers/mount/source_mount_never_becomes_idle.py`
