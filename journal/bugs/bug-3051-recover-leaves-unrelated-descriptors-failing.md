# Bug 3051: recover leaves unrelated descriptors failing

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After `recover`, descriptors of unaffected files still give `EIO`, and running programs `SIGBUS`, against the manual.

## Tests

`tests/reproducers/mount/recover_leaves_unrelated_descriptors_failing.py`
