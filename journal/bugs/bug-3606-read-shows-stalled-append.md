# Bug 3606: a `read` shows a stalled append in place of another mount's record

Status: fixed.

Found by an independent tester (a model), by reading the fix of [bug 3600](bug-3600-stalled-append-overwrites-record.md), and shown on real mounts. Version 0.4.0 has it too.

## Symptom

A cached append at an outdated offset has copied a part of its data, and sleeps on its buffer. A `read` on that mount returns those bytes. The file stays right.

## Cause

A read waited only for an append whose offset was outdated at its announcement, and only until that append was stalled.

## Fix

The GETATTR of a read waits until the WRITE arrives, the call returns, or an inspection shows a write by offset. No reply has a timeout meanwhile.
A `pread` that ends below each size that the kernel may have had does not wait.

The first version, in commit 78fd31cb, was undone because it could deadlock. `lseek(SEEK_END)` holds the inode's lock during the same GETATTR, and so hid the return of an append.
The daemon now identifies that call by its number or its stack, and ends the announcement.

## Tests

`PageCacheRace.AReadDoesNotShowAnAppendThatHasSleptThroughARecall`, `PageCacheRace.ASeekDoesNotWaitForTheThreadOfARelocatedAppend` and `tests/reproducers/programs/read_shows_stalled_append.py`

The script's first read now has its own thread, because it waits for the buffer that the script releases later. It still requires the record from each read.

## Cost

Reads of that file on that mount wait for the buffer of such an append. On ext4 they do not. An earlier reply is unsafe, because the append can wake and copy before the read does.

A splice or a mapping sends no GETATTR; see [bug 3222](bug-3222-first-fault-shows-misplaced-append.md).
