# Bug 3006: io uring append beside copy overwrites records

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

io_uring appends overwrite another mount's fsynced records, with no fault, if the ring also writes that buffer elsewhere.

## Tests

`tests/reproducers/leads/io_uring_append_beside_copy_overwrites_records.py`
