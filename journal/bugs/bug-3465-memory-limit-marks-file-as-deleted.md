# Bug 3465: the memory limit marks files in use as deleted in `/proc`

Status: fixed, except for a race, which is a limit.

Found by a developer (a model), in the fix of [bug 3039](bug-3039-recall-marks-running-program-as-deleted.md).

## Symptom

Before Linux 6.18, once a mount caches more names than `memory_limit` allows, the link of an `O_PATH` descriptor can say `(deleted)`. So can that of a program that runs from a mount without OPEN requests.

## Cause

Only the drop of its dentry makes those kernels forget a file, and no request shows such a use.

## Fix

Before it drops names, the daemon reads the links `exe` and `fd/*` of all processes, and skips the inodes that they name. One scan serves all names that were queued during the previous one.
A removed file that is in use is skipped too, as from Linux 6.18 on. The next report of that orphan repeats the attempt: its inode was freed 1.5 s after the `close` on both kernels.

## What remains

A use that starts between the scan and the drop is still affected, and so is a descriptor that the scan does not see, such as one in transit on a socket. The kernel serves an `O_PATH` open from its cache,
and has no notification that drops only an unused dentry.

## Tests

`tests/reproducers/kernels/memory_limit_marks_file_as_deleted.py`. No test shows the race.

## Cost

Before Linux 6.18, one thread reads all descriptors of the machine repeatedly while a mount exceeds its limit of names, and once for each report of removed files that it has cached. That time was not measured.
The link of an `O_PATH` descriptor no longer says `(deleted)` after another mount's removal, until a lookup of that name.
