# Bug 3038: refused lookup detaches mounts

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On 6.1 and 6.12, a refused lookup detaches the mounts beneath the name.

## Tests

`tests/reproducers/kernels/refused_lookup_detaches_mounts.py`
