# Bug 124: a shrinking ftruncate gets ENOSPC

Status: fixed.

## Found

An independent tester (a model). SQLite could not roll back a transaction that had filled the file system, and its
database stayed unreadable.

## Cause

Folding may drop the write that has paid for the kept part of the last block. A truncation therefore counted that
block as empty, and reserved its pages again from the grant.

## Fix

The truncation writes the last kept byte of that block again, in the same mutation. The block keeps its stored
length however the epochs are folded, and the earlier charge pays for it. `SpacePlan::add_removal` only lowers
reservations, for truncations and punches alike.

An extension through an `O_RDWR` descriptor still needs space for the rest of the old last block, because a mapping
can store there without a request.

## Tests

`tests/reproducers/data/shrinking_truncation_fails_on_full_file_system.py` failed on 7081d8a and passed with the
fix, in one run each. The property test of [bug 127](bug-127-fallocate-reserves-too-little.md) requires each
truncation and punch on a full file system to succeed.

## Cost

An unaligned shrinking truncation carries one more byte. If the file has reservations, it first loads its new last
block. A truncation to 0 does neither.
