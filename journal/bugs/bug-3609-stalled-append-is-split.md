# Bug 3609: a stalled append is split, and returns its full count

Status: fixed.

Found by an independent tester (a model), who tested the fix of [bug 3600](bug-3600-stalled-append-overwrites-record.md). Version 0.4.0 has it too.

## Symptom

A cached append of two pages sleeps on the second page of its buffer for about 4 s. It returns 8,192, but another mount's record lies between its halves.

## Cause

`check_append_continuity` missed the next part in two cases:

- The previous part had not ended at a page boundary. Linux 7.3 also ends a part at an absent page of the buffer.
- The mount had no reservation when the next part arrived, so that WRITE counted as a new call.

## Fix

Each cached call begins with a GETXATTR, which ends the resize of its thread. So a WRITE at the end of a resize of its own thread continues that call, whatever its alignment, lease and interface.
It fails if the size has changed, and the call returns a short count. Write-backs and reads now also wait after an unaligned part that was relocated.

## Tests

`tests/reproducers/programs/stalled_append_is_split.py`, also with `--without-read`, and `PageCacheRace.AnAppendThatSleepsThroughARecallReturnsAShortCount`

## Cost

None was measured.
