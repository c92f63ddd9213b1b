# Bug 3011: local call discards read into mapping

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A local `stat`, or a `chmod` or `fsync` of an unrelated directory, loses fsynced data that a direct read put into a mapping. No
fault. Extends 11 and 584.

## Tests

`tests/reproducers/programs/local_call_discards_read_into_mapping.py`
