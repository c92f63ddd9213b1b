# Bug 3318: On a full file system, 32-bit and io_uring reads of a hole fail with `ENOSPC`

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- **Script:** `read_of_32_bit_program_fails_on_full_file_system.py`, also with `--io-uring` (IOSQE_ASYNC). Each 2/2 on 7.3, for all 16 reads; control (x86-64 `pread`) 2/2 passes. Nothing is mapped, and the overdraft is unused.
- **Promise.** "reads succeed on a full file system", "calls behave as on ext4".
- **Cause.** `is_plain_read` (src/fuse/coherence/reads.cpp) needs `call.is_read`, which `read_system_call` sets only for x86-64 numbers. Each other fill through `O_RDWR` counts as a page fault. **Fix idea:** use `!call.is_faulting` with a read frame in the stack.

## Fix

`filemap_read` on the kernel stack identifies a read; see [bug 3007](bug-3007-unidentified-append-beside-store-overwrites-records.md).

## Tests

`tests/reproducers/programs/read_of_32_bit_program_fails_on_full_file_system.py`

## Cost

None is known.
