# Bug 3055: read beside io uring truncations gives eio

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`pread` gives `EIO` beside truncations through io_uring on busy CPUs. Extends 24.

## Tests

`tests/reproducers/leads/read_beside_io_uring_truncations_gives_eio.py`
