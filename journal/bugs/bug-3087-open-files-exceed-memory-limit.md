# Bug 3087: open files exceed memory limit

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Tens of thousands of open files exceed `memory_limit`.

## Tests

`tests/reproducers/scale/open_files_exceed_memory_limit.py`
