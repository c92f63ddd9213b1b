# Bug 125: a store on a full file system is accepted and discarded

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

After a `pread` of a hole, a store there was lost, and the mount gave `EIO`.

## Cause

A plain read filled the page without space, and the store preceded its drop.

## Fix

That read fails with `ENOSPC` if the reader, or a process that opened the file with `O_RDWR`, has mapped
the page for writing. Other reads of holes still succeed.

## Tests

`tests/reproducers/programs/known_store_on_full_file_system_discarded.py` passed in 2 of 2 runs. It now
accepts `ENOSPC` from the read, and still attempts the store. With `--new-mapping` it is an expected
failure.

## Cost

That `ENOSPC`. A store sends no request, so the promise that such a read succeeds conflicts with the
promise to refuse up front, and the latter wins.

## What remains

A mapping of another process, or one that is made just after the read.

With `--read-only`, the script keeps the promise that the read succeeds as an expected failure.
