# Bug 96: a repeated `stat` of a moved directory crashes the daemon

Status: fixed.

Found by an independent tester (a model).

## Symptom

A daemon with `open_requests=off` got `SIGSEGV`.

## Cause

The repeated call got a placeholder, which has no `KernelInode`. The check that replaces OPEN
dereferenced it.

## Fix

That check passes a placeholder, whose attributes the kernel never ignores.

## Tests

`tests/reproducers/mount/stat_of_moved_directory_crashes_daemon.py` passes.

## Cost

None.
