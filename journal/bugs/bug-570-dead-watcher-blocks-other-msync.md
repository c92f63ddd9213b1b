# Bug 570: a dead watcher blocks `msync` of an unrelated file

Status: fixed.

Found by an independent tester (a model).

## Symptom

`msync` of a private file waited for the expiry of a mount that had another file open.

## Cause

The write-backs of the watched file waited for its pending extension, in all running slots of the queue.

## Fix

That of [bug 565](bug-565-recall-waits-for-other-write-back.md).

Four blocked files with large write-backs, or 20 with small ones, then still used up the memory. So a write-back now stays
on the disk while its file has a pending mutation, unless no other one is running.

## Failed attempts

Returning a started request to the disk was rejected: an earlier wait could resume it without its data.

## Tests

`tests/reproducers/programs/dead_watcher_blocks_msync_of_other_file.py` showed the bug for the tester, and passed in
one run with the fix. It passes with `--many-files` too.

## Cost

See bug 565.
