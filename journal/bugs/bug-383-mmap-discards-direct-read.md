# Bug 383: an `mmap` discards a concurrent direct read

Status: fixed.

Found by an independent tester (a model).

## Cause

An unreleased change made `O_RDWR` descriptors direct, and each `mmap` of such a descriptor drops all
pages, even pinned ones.

## Fix

That change was undone; see [bug 11](bug-011-direct-read-into-mapping.md). With `O_APPEND` the case
remains under that bug.

## Tests

`tests/reproducers/programs/mmap_discards_concurrent_direct_read.py` showed it, and passes now.

## Cost

None.
