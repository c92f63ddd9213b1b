# Bug 24: a shrink and a growth zero cached data

Status: partly fixed.

Found by a reviewer (a model) who read the code and the journal.

## Symptom

In the kernel model, the thread that applied another mount's smaller size zeroed or dropped data of a
later extension.

## Cause

That thread slept on the page of a WRITE or a fill, and the daemon answered those once it was stalled.

## Fix

A cached write waits for that thread before it locks a page; see [bug
7](bug-007-write-zeroes-saved-record.md). If the file grows although the thread is stalled, a cached
write or a fill beyond the smaller size fails with `EIO`.

## Tests

The seeds of `kernel_model_test` pass. Two directed tests in `page_cache_race_test.cpp` mark the error as
an expected failure. No script shows the loss on a real kernel.

## Cost

A rare `EIO` or `SIGBUS` instead of a silent loss.

## What remains

That error. An unprivileged daemon that cannot reach the inode still lets a caller truncate the pages
unobserved, so the model keeps `check.excluded_discard`.
