# Bug 566: the write-back of many files starts a thread for each

Status: fixed.

Found by an independent tester (a model).

## Symptom

An `fsync` of a directory after stores to 900 mappings took the daemon beyond `memory_limit`.

## Cause

All page jobs started at once, and the pool adds a thread for each blocked one.

## Fix

A save of all files, and each recall, now runs at most 32 page jobs at a time.

## Tests

`tests/reproducers/data/write_back_starts_thread_per_file.py` showed the bug for the tester. With the fix the daemon
had 47 MiB and 57 threads. The end of a lease still starts one job per file, but an office cut in place of the `fsync`
gave 41 MiB and 24 threads. Each ran once.

## Cost

Not timed.
