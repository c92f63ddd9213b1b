# Bug 706: a write by an io_uring worker without a system call loses saved records

Status: fixed.

Found by an independent tester (a model), while testing the fix of [bug 700](bug-700-asynchronous-write-zeroes-saved-append.md).

## Symptom

Without a fault, `RWF_APPEND` through io_uring overwrote 57 of 60 records that another mount had saved. A write beyond the
end, beside a mapped store, zeroed such records. No call failed.

## Cause

A worker shows the system call of its creator. If the creator was in user mode, `/proc/TID/syscall` is `-1 0x0 0x0`, without
arguments. `parse_call_registers` expected six arguments before the two zeros that identify a worker, so the daemon took
the worker for a thread in a page fault. `follow_page_truncation` made the same mistake with its own test of the text.

## Fix

The parser reads no arguments after a negative number, and `follow_page_truncation` uses its result.

## Tests

`polled_io_uring_append_overwrites.py` and `io_uring_write_zeroes_saved_append.py` in `tests/reproducers/programs`. They failed
3 of 3 and 4 of 4 runs without the fix, and each passed 4 of 4 with it.

## Cost

Such workers now have the limits of other workers: a write can fail once with `ESTALE`.
