# Bug 3502: one `posix_fadvise` makes a shared `fdopen` log lose lines

Status: fixed.

Found by an independent tester (a model), in the fix of [bug 3012](bug-3012-fdopen-log-loses-records.md). 0.4.0 has it.

## Symptom

After a process had prefetched the log with `POSIX_FADV_WILLNEED` and exited, its mount lost 35 to 44 of 60 lines to `EINTR`.

## Cause

The thread of a prefetch does not wait for its fill. Each fill whose thread was not seen in a read counted as a page fault, until the file was closed.

## Fix

Such a fill counts only if its thread maps the file. If the thread is still running after 250 inspections, it counts until its handle is closed.

## Tests

`tests/reproducers/programs/prefetch_makes_fdopen_log_lose_records.py`

## Cost

Each such fill reads the mappings of its thread, without waiting for that. A process that prefetches, computes for half a second and keeps its descriptor still causes the `EINTR` of bug 66.
