# Bug 3016: empty path chown of 32 bit program is not saved

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A 32-bit `fchownat` with `AT_EMPTY_PATH` is not saved by its `close`.

## Cause

A change was saved before its reply only if its call was known to have `AT_EMPTY_PATH`.

## Fix

It is saved unless the call is known to have a path, or to reject an `O_PATH` descriptor. That also covers `setxattrat`, and the `linkat` and `fsetxattr` of io_uring.

## Tests

`tests/reproducers/leads/empty_path_chown_of_32_bit_program_is_not_saved.py`

`AttributeCalls.AnUnknownCallMayUseAPathDescriptor`

## Cost

Each change of attributes and each hard link by a 32-bit program or through io_uring waits for a save.
