# Bug 3017: close of io uring direct descriptor saves nothing

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The close of an io_uring direct descriptor saves nothing.

## Tests

`tests/reproducers/faults/close_of_io_uring_direct_descriptor_saves_nothing.py`
