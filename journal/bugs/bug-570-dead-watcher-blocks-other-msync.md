# Bug 570: a dead watcher blocks `msync` of an unrelated file

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

`msync` of a private file waited for the expiry of a mount that had another file open.

## Cause

The write-backs of the watched file waited for its pending extension, in all running slots of the queue.

## Fix

That of [bug 565](bug-565-recall-waits-for-other-write-back.md).

## What remains

Four blocked files with large write-backs, or 20 with small ones, still use up the memory. Returning a started
request to the disk was rejected: an earlier wait could resume it without its data.

## Tests

`tests/reproducers/programs/dead_watcher_blocks_msync_of_other_file.py` showed the bug for the tester, and passed in
one run with the fix. With `--many-files` it is an expected failure.

## Cost

See bug 565.
