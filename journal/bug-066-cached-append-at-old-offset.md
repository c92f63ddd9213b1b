# Bug 66: a cached append briefly replaces another mount's record

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

A follower read a local record at the old end of the file.

## Cause

The kernel copies an append into pages at its outdated size.

## Fix

If no other thread reads the file, the size stays outdated until those pages are dropped. Otherwise the
daemon refreshes it, and fails the append with `EINTR` before the copy. No request precedes the choice of
the offset, so the call cannot be redirected.

## Tests

`tests/reproducers/kernelplan/cached_append_visible_at_old_offset.py` passed in 2 of 2 runs. Bugs 308 and
330 have stricter scripts.

## Cost

An append through `O_RDWR` after `fcntl`, or with `RWF_APPEND`, can fail with `EINTR` after another mount
has changed the size. stdio does not repeat it.

## What remains

Appends of an untraceable caller, or from a submission queue that the daemon cannot read. A read can return
such a record at the old end, and a store to that page saves it there.
`tests/reproducers/mount/follower_reads_append_at_old_offset.py --unprivileged` is an expected failure.
