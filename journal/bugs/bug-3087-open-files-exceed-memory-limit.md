# Bug 3087: open files exceed memory limit

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

64,000 open files took the daemon to over 100 MiB at `memory_limit=64MiB`.

## Cause

An open file keeps its records in the adapter and in the inode table. One with a page reservation also keeps its cached object. Nothing bounded their number.

## Fix

`open` fails with `ENFILE` once the mount has as many open files as its budget has kernel names: 8,192 at the lowest limit, and about 470,000 at the default. It fails before it creates anything,
and the log names `memory_limit`.

Ending idle reservations was rejected. It frees only a part of each file's memory, and each drop of mapped pages can lose data (bug 11).

## Tests

`tests/reproducers/scale/open_files_exceed_memory_limit.py` now peaks at 54 MiB. `test_opens_beyond_the_limit_fail_and_create_nothing` is in `tests/cluster/test_memory_limit.py`.

## Cost

A program with more open files needs a higher `memory_limit`. The kernel sends no OPEN for directories, for `O_PATH` or with `open_requests=off`, so those descriptors are not counted. Each keeps one name of about 300 bytes.
