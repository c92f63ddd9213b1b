# Bug 128: a read of holes makes a reserved write fail

Status: fixed.

## Found

An independent tester (a model). After a read of the unallocated half of a file, a write to the allocated half got
`ENOSPC` at its first byte.

## Cause

The pages of the read were reserved out of the file's reservation, and a space recall skipped a file that held no
part of the grant.

## Fix

See [bug 127](bug-127-fallocate-reserves-too-little.md): pages use the reservation only within its ranges. For
reservations without offsets, a space recall also releases the pages that occupy only the reservation.

## Tests

`tests/reproducers/data/read_of_holes_blocks_reserved_write.py` failed on 7081d8a and passed with the fix, in one
run each.

## Cost

A space recall also writes back the mapped files that `fallocate` covers.
