# Bug 3091: daemon keeps inherited descriptors

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The background daemon keeps its caller's descriptors, and so its locks.

## Tests

`tests/reproducers/mount/daemon_keeps_inherited_descriptors.py`
