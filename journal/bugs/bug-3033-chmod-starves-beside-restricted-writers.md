# Bug 3033: chmod starves beside restricted writers

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A `chmod` that closes a directory waits as long as a restricted mount keeps creating files beneath it.

## Tests

`tests/reproducers/permissions/chmod_starves_beside_restricted_writers.py`
