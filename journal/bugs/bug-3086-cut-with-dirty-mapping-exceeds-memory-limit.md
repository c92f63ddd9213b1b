# Bug 3086: cut with dirty mapping exceeds memory limit

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A short cut with dirty mapped pages doubles `memory_limit`.

## Tests

`tests/reproducers/scale/cut_with_dirty_mapping_exceeds_memory_limit.py`
