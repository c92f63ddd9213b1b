# Bug 3016: empty path chown of 32 bit program is not saved

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A 32-bit `fchownat` with `AT_EMPTY_PATH` is not saved by its `close`.

## Tests

`tests/reproducers/leads/empty_path_chown_of_32_bit_program_is_not_saved.py`
