# Bug 3012: fdopen log loses records

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A shared log that is written through `fdopen(fd, "a")` loses a third of its lines to `EINTR`, and `fclose` succeeds. No fault.
Extends 66.

## Tests

`tests/reproducers/programs/fdopen_log_loses_records.py`
