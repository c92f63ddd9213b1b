# Bug 3002: unstable read drops unrecorded keys

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A repair erases a block without recording its keys if two reads of it differ, with the same effect.

## Tests

`tests/reproducers/core/unstable_read_drops_unrecorded_keys.py`
