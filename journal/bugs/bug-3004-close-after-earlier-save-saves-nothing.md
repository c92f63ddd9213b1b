# Bug 3004: close after earlier save saves nothing

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Write, `fsync`, `rename`, `close` and a crash of the mount lose the rename. A `close` after any earlier save of that descriptor
saves nothing.

## Tests

`tests/reproducers/mount/close_after_earlier_save_saves_nothing.py`
