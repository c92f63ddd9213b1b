# Bug 3601: a `getxattr` lets a write-back save a misplaced append

Status: fixed.

Found by a developer (a model), by reading the fix of [bug 3500](bug-3500-write-back-saves-misplaced-append.md).

## Symptom

The loss of bug 3500, if another thread requests the size of `security.capability` during the append. A truncation does so before it takes the lock of the inode.

## Cause

That GETXATTR counted as the announcement of the next write without an inspection, and replaced the record of the misplaced append.

## Fix

While such a record exists, the daemon identifies the call first.

## Tests

`PageCacheRace.AMisplacedAppendBesideAGetxattrOverwritesNoRecord`

## Cost

One inspection for the write that follows a misplaced append.
