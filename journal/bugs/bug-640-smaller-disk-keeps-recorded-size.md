# Bug 640: a data directory on a smaller disk keeps its recorded size

Status: fixed.

Found by an independent tester (a model).

## Symptom

After such a move, a write got `ENOSPC` at 71% usage.

## Cause

The size in `identity.toml` never shrank, so that other files on the disk would not lower the capacity.

## Fix

A start limits it to the size of the file system, without its reserved blocks.

## Tests

`DataDirectoryClaim.ReturnsAtMostTheSizeOfTheDisk`. `KeepsTheRecordedDiskSpaceWhenLessIsFree` required the bug, with a
size of 2^60 bytes. It now uses one between the free space and the disk's size. The tester's case was not repeated.

## Cost

None.
