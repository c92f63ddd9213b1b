# Bug 3316: A linked io_uring append overwrites another mount's fsynced records

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- **Script:** `linked_io_uring_append_overwrites_records.py`. 58 and 59 of 80 records in 2/2 runs on 7.3; control (the thread waits in `io_uring_enter`) has 80 in 2/2.
- **Trigger.** `RWF_APPEND` through `O_WRONLY | O_DIRECT`, linked behind a request that completes later (a timeout here), on two mounts. No mapping, no reused buffer, and the entries are intact, so it is neither 3006 nor 3007.
- **Promise.** "saved data survives", "a write stays whole", "an append has the right offset".
- **Cause.** The kernel issues the linked write as task work of the submitter, while `/proc/TID/syscall` shows whatever it was doing (`clock_nanosleep` here, -1 after an interrupt). `parse_write_position` (src/fuse/process/write_calls.cpp) returns `kOffset` for each number that it does not know, so the record goes to the kernel's old size.
- **Fix idea.** Return `kOffset` only for known synchronous calls, and check the stack for `io_write`: task work can also run at the end of a real `write` or `pwritev2`. Every other reader of `/proc/TID/syscall` has the same blind spot.

## Fix

An unknown call number no longer counts as a write by offset; see [bug 3006](bug-3006-io-uring-append-beside-copy-overwrites-records.md). If the kernel stack shows `task_work_run`, `read_system_call` discards the registers, because they are
those of a call that has ended. The code for writes and for direct reads uses only that function.

## Tests

`tests/reproducers/programs/linked_io_uring_append_overwrites_records.py`

The same script with `--writing`

## Cost

That of bug 3006.
