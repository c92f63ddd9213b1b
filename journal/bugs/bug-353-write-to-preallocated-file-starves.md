# Bug 353: a write to a preallocated file starves

Status: fixed.

Found by an independent tester (a model).

## Symptom

On a slow link, a `pwrite` of 1 MB did not return beside another mount's appends.

## Cause

It loaded every block to learn its length, and each append outdated them.

## Fix

It asks only for the lengths, and never loads those blocks. After three outdated replies the grant pays for each block
of unknown length, and the reservation is not consumed. Only after a refusal of that grant does it ask until a reply is
current. It then delays each recall of the file until that reply, by at most a quarter of the remaining lease. So does a
write whose partial blocks were outdated twice. Before, a recall waited for only 1 s, so a longer round trip starved it.

## Tests

`tests/reproducers/history/write_to_preallocated_file_starves.py` passes. `OverwriteCompletesBesideAppendsOnASlowLink`
in `tests/client/reservation_test.cpp` outdates every reply. It failed before the last fix and passes with it.
So does `OverwriteCompletesBesideOverwritesOnAFullFileSystem`, at a round trip of 1.4 s.

## Cost

If such a block was short or an unlisted hole, its part of the reservation stays charged until a truncation or deletion.

## Limit

By the code, such a write still waits for the other mounts if the round trip exceeds that quarter, which is about 5 s by default.
