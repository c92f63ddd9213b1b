# Bug 3608: a stalled append erases a store to another mount's record

Status: open. No fix was tried.

Found by an independent tester (a model), who tested the fix of [bug 3600](bug-3600-stalled-append-overwrites-record.md). Version 0.4.0 has it too.

## Symptom

A cached append sleeps on its buffer for seconds, while another mount appends a record at its offset. A mapping on the first mount stores to that record, and the append continues.
The stored byte is nowhere in the file, and `fsync` succeeds.

## Cause

By reading: the kernel copies the append over the dirty page at the outdated offset. The daemon then relocates the append, and never receives the store.

## Tests

`tests/reproducers/programs/stalled_append_erases_mapped_store.py` is an expected failure.
