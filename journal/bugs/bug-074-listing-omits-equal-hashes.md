# Bug 74: a listing omits names with equal hashes

Status: fixed.

Found by an independent tester (a model).

## Symptom

`readdir` returned 354 of 3,000 constructed names, and `cp -a` succeeded without the others.

## Cause

An offset named only a position, which is the hash of a name. A listing that continued between two
such names skipped the rest of them.

## Fix

`ListingOffsets` gives such an entry an offset that stands for its position and name, until its
directory handle is closed. An index among the equal names would skip entries after a deletion.

## Tests

`tests/reproducers/leads/listing_omits_names_with_equal_hashes.py` lists all 3,000 names on both
mounts. `tests/fuse/listing_offsets_test.cpp` covers the offsets.

## Cost

Another handle gets `EINVAL` for such an offset. POSIX defines `seekdir` only for the same stream.
