# Bug 3037: append descriptor misses mapped store

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On 6.1, a read through an `"a+"` descriptor misses the mount's own mapped stores. No fault or race.

## Tests

`tests/reproducers/kernels/append_descriptor_misses_mapped_store.py`
