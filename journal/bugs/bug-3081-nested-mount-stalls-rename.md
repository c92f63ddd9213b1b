# Bug 3081: nested mount stalls rename

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A mount inside another epochfs mount stalls a rename and unrelated calls for 13 s. No fault.

## Tests

`tests/reproducers/mount/nested_mount_stalls_rename.py`
