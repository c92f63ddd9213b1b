# Bug 3037: append descriptor misses mapped store

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On 6.1, a read through an `"a+"` descriptor misses the mount's own mapped stores. No fault or race.

## Cause

The handle was direct, and Linux 6.1 writes no dirty page back before a direct read.

## Failed attempt

That of [bug 3313](bug-3313-read-beside-fork-returns-no-data.md).

## Tests

`tests/reproducers/kernels/append_descriptor_misses_mapped_store.py`
