# Bug 524: a load within the size from `fstat` raises `SIGBUS`

Status: open.

Found by an independent tester (a model).

## Cause

By the tester's reading, `fstat` returns the size after a cached write before the writer has stored it in
the kernel's inode.

## Tests

`tests/reproducers/programs/load_within_reported_size_raises_sigbus.py` is an expected failure.

## What remains

No fix was attempted.
