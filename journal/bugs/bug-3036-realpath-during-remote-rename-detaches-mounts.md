# Bug 3036: realpath during remote rename detaches mounts

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`realpath` or `mkdir -p` during a remote rename detaches the mounts beneath it. No fault. Extends 69, 500 and 595.

## Tests

`tests/reproducers/programs/realpath_during_remote_rename_detaches_mounts.py`
