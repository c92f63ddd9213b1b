# Bug 3482: `sendfile` beyond an unknown append gives a false end of file

Status: a limit. It is what remains of [bug 3041](bug-3041-ancestor-outage-makes-sendfile-miss-append.md).

Found by a developer (a model).

## Symptom

The shard of an ancestor is down, and a restricted mount has a file open for writing, which another mount extends. A `sendfile` that starts a page or more beyond the previous end
returns 0. One that starts earlier waits.

## Cause

The mount may not read the size, and the kernel uses one size for both `sendfile` and appends.

## Failed attempts

A huge size made appends fail ([bug 3481](bug-3481-append-exceeds-size-limit-in-outage.md)). Leaving the update unanswered ends the session (bug 551), which also leaves the old size (bug 52).

## Tests

`ALongAppendWhoseSizeIsUnreadableLeavesNoFalseEndOfAWritableFile` in `tests/kernel_model/watching_mounts_test.cpp` is the expected failure.
