# Bug 3043: moved deep directory keeps old parent

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Beyond `PATH_MAX`, `..` stays the old parent after a remote rename. No fault.

## Tests

`tests/reproducers/scale/moved_deep_directory_keeps_old_parent.py`
