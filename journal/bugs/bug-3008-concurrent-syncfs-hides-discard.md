# Bug 3008: concurrent syncfs hides discard

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On Linux 6.12, concurrent `syncfs` calls succeed although their changes were discarded.

## Tests

`tests/reproducers/kernels/concurrent_syncfs_hides_discard.py`
