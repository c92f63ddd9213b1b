# Bug 3302: io_uring writes through `O_WRONLY | O_DIRECT` overwrite each other

Status: fixed.

Found by an independent tester (a model), in 0.4.0, on Linux 6.1 and 6.12.

## Symptom

Three writes at the descriptor's offset succeeded, and the file had only the last. A read through `O_RDWR | O_APPEND | O_DIRECT` repeated the end of the file.

## Cause

Those modes had `FOPEN_DIRECT_IO`. With that flag and `O_DIRECT`, these kernels call `fuse_direct_IO` for an asynchronous call, and do not advance its offset.

## Fix

An `open` with `O_DIRECT` gets no `FOPEN_DIRECT_IO`. The generic code then advances the offset. The handle counts as a read-write one, because `fcntl` can remove the flag.

## Tests

`tests/reproducers/programs/direct_io_uring_writes_overwrite_each_other.py` and `direct_io_uring_read_repeats_end_of_file.py` show it only on those kernels.
`test_direct_descriptor_writes_through_the_page_cache_after_fcntl` covers the removal of the flag.

## Cost

While a file is open with `O_WRONLY | O_DIRECT`, reads on that mount need the exclusive lease, and each write sends a GETXATTR.

## What remains

[Bug 3221](bug-3221-direct-flag-from-fcntl-keeps-offset.md).
