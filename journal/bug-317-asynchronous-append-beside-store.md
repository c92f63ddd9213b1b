# Bug 317: an asynchronous cached append overwrites a record beside a store

Status: open.

Found by an independent tester (a model).

## Symptom

`io_submit` with `RWF_APPEND` through `O_RDWR`, and a store to the last page, replaced another mount's
saved record.

## Cause

The daemon identifies the append only at its WRITE, after the copy. The write-back of the store saves
that page.

## Tests

`tests/reproducers/programs/asynchronous_append_overwrites_beside_store.py` is an expected failure.

## What remains

No fix was attempted. The submissions could be read at the GETXATTR, to refuse the call as in bug 66.
