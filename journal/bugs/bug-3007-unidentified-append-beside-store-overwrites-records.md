# Bug 3007: unidentified append beside store overwrites records

Status: fixed. Its script also found [bug 3507](bug-3507-append-beside-store-still-loses-record.md).

Found by an independent tester (a model), in 0.4.0.

## Symptom

An asynchronous or 32-bit append beside a mapped store overwrites fsynced records, with no fault. Extends bugs 66 and 317.

## Cause

Only a call with the number of an x86-64 write, or with `RWF_APPEND` in a submission, was refused before it copied its data to the outdated size. A store then made
that page dirty, and its write-back preceded the WRITE.

## Fix

The kernel stack now tells a write from a truncation, `chown` or `getxattr`, whatever the interface. A write whose flags are unknown, and a call that is not
identified at all, is refused with `EINTR` wherever a known append is; see [bug 3012](bug-3012-fdopen-log-loses-records.md) for the rule. The stack also identifies the
reads and the `chown` of 32-bit programs, and the reads of io_uring.

The kernel model has 32-bit programs and workers of io_uring for all of its calls. Its first 400 seeds found a false `ENOSPC` for their reads on a full file system.

## Tests

`tests/reproducers/leads/unidentified_append_beside_store_overwrites_records.py`

`MountSimulation.GivesOnlyRightAnswersToForeignCallers`

## Cost

A write by offset through io_uring and `O_RDWR` can fail with `EINTR` during another mount's resize, if its mount maps the file.
