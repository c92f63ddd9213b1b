# Bug 353: a write to a preallocated file starves

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

On a slow link, a `pwrite` of 1 MB did not return beside another mount's appends.

## Cause

It loaded every block to learn its length, and each append outdated them.

## Fix

It asks only for the lengths, and never loads those blocks. After three outdated replies the grant pays for each block
of unknown length, and the reservation is not consumed. Only after a refusal of that grant does it ask until a reply is
current.

## Tests

`tests/reproducers/history/write_to_preallocated_file_starves.py` passes. `OverwriteCompletesBesideAppendsOnASlowLink`
in `tests/client/reservation_test.cpp` outdates every reply. It failed before the last fix and passes with it.

## Cost

If such a block was short or an unlisted hole, its part of the reservation stays charged until a truncation or deletion.

## What remains

On a full file system with a round trip above 1 s, an overwrite of uncached blocks waits until other mounts stop
changing the file. `OverwriteCompletesBesideOverwritesOnAFullFileSystem` is the expected failure.
