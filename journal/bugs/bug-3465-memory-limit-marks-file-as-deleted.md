# Bug 3465: the memory limit marks files in use as deleted in `/proc`

Status: a limit.

Found by a developer (a model), in the fix of [bug 3039](bug-3039-recall-marks-running-program-as-deleted.md).

## Symptom

Before Linux 6.18, once a mount caches more names than `memory_limit` allows, the link of an `O_PATH` descriptor can say `(deleted)`. So can that of a program that runs from a mount without OPEN requests.

## Cause

Only the drop of its dentry makes those kernels forget a file, and no request shows such a use.

## Failed attempt

Commit aaaf4d98 read the links of all processes before each batch of drops, and skipped their inodes. The script then passed on both kernels. It was undone, because it cost more than this bug:

- The link of a file that another mount had removed no longer said `(deleted)`.
- A reviewer (a model) read that each drop now followed a scan of the machine's descriptors. A file or directory that had taken the name meanwhile would be dropped, which reopens bug 3039 without any memory limit.
- By the same reading, a descriptor on a dead NFS server could block that scan, and with it every later drop.

A use that starts after the scan stays affected in any case. The kernel serves an `O_PATH` open from its cache, and has no notification that drops only an unused dentry.

## Tests

`tests/reproducers/kernels/memory_limit_marks_file_as_deleted.py`
