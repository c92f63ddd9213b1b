# Bug 3333: An io_uring write by offset gives ESTALE long after another mount's resize

Status: open.

Found by an independent tester (a model), in the fixes for 0.4.1.

## The tester's report

- **Promise:** X1, X5. posix.md admits ESTALE only if the resize happens *during* the write.
- **Case:** no fault, no race. A file is open with O_WRONLY. Another mount rewrites it (`>`) or appends to it, and closes it. 2 s later, IORING_OP_WRITE at offset 0 (or at the previous size) returns -ESTALE. A sequential two-mount fuzzer got 30 failures in 418 writes, 4 of them on a descriptor opened just before; that last variant is not reduced. No data was lost.
- **0.4.0:** passes (0 of 407).
- **Cause (read, not traced):** a34840be. `detect_unknown_append` refuses each io_uring write at an `is_recent_size` offset. Nothing ends "recent" for an idle direct descriptor: `has_shrunk` stops `expire_outdated_sizes`, and `!is_size_confirmed` now counts the whole `former_size_filter`, even after the inode's lock has been free.
- **Script:** tests/reproducers/programs/io_uring_write_after_completed_resize_gives_estale.py, also with `--append`.

## Why its cause stays

It comes from the fix of bug 3006, which overwrote saved records. That bug was worse. No fix was tried yet.

## Tests

`tests/reproducers/programs/io_uring_write_after_completed_resize_gives_estale.py`
