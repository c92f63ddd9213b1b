# Bug 3005: close succeeds after discarded stores

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`close` succeeds although the writer's mapped stores were discarded. An unrelated reader's `close` consumed the error.

## Tests

`tests/reproducers/mount/close_succeeds_after_discarded_stores.py`
