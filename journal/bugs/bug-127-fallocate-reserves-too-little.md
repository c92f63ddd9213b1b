# Bug 127: writes in an allocated range get ENOSPC

Status: fixed.

## Found

Two independent testers (models), with five triggers: a punch before a `KEEP_SIZE` range, two such ranges in
descending order, more than 64 holes, short blocks, and a short header before an extension.

## Cause

A reservation was an amount without offsets. Its computation guessed the offsets from the size of the file, and
counted short blocks and unlisted holes as stored. The accounting of pages, writes and truncations was written three
times.

## Fix

- `Status.reserved_ranges` lists the offsets. `model/file_reservation` derives the amount from them and from the
  stored length of each block. `fallocate` asks the shard for the lengths of uncached blocks, without their data.
- `SpacePlan` is the one accounting of pages, writes and removals. Growth consumes the reservation only within its
  ranges.

These cases still have an amount that other writes to the same file can consume: the gaps between more than 1,024
separate ranges, and a reservation that an earlier release has made. While mounts of an earlier release run, a range
that one of them adds to a reservation with offsets is not protected for newer mounts.

## Tests

`tests/reproducers/data/fallocate_reserves_too_little.py` and
`tests/reproducers/core/fallocate_reserves_too_little.py` failed on 7081d8a and passed with the fix, in one run
each.

`tests/client/reservation_test.cpp` runs 40 seeds. Two clients allocate, write, map, punch and truncate at random,
and a third takes all free space. The model is two sets of offsets, all of which must stay writable.

## Cost

New fields in `Status`, `ReadBlocksRequest` and `Block`, which need format version 3. `fallocate` of uncached data
takes a round trip per 256 MiB. In a file with a reservation, overwriting an uncached block loads it first. Neither
applies to a new file, such as the output of a linker.
