# Bug 317: an asynchronous cached append overwrites a record beside a store

Status: fixed.

Found by an independent tester (a model).

## Symptom

`io_submit` with `RWF_APPEND` through `O_RDWR`, and a store to the last page, replaced another mount's
saved record.

## Cause

The daemon identifies the append only at its WRITE, after the copy. The write-back of the store saves
that page.

## Fix

The daemon reads the caller's submissions at the GETXATTR. If one has `RWF_APPEND`, the call is refused at
an outdated size, as in [bug 66](bug-066-cached-append-at-old-offset.md). Submissions that it cannot read
remain under that bug.

## Tests

`tests/reproducers/programs/asynchronous_append_overwrites_beside_store.py` passed in 3 of 3 runs.

## Cost

In a process that has submitted an append, any asynchronous write through `O_RDWR` can fail with `EINTR`
after another mount has changed the size.
