# Bug 54: `statx` through io_uring returns old attributes

Status: fixed.

Found by an independent tester (a model).

## Symptom

All 30 link counts of a hot directory were outdated.

## Cause

A worker of io_uring shows the system call of its creator in `/proc`, so its GETATTR counted as a
permission check.

## Fix

`parse_call_registers` gives such a worker no call number, for all its users. Only the kernel stack
classifies it.

## Tests

`tests/reproducers/mount/io_uring_statx_returns_old_attributes.py` passes.

## Cost

Without root, a worker's path walk through a hot directory takes a round trip.
