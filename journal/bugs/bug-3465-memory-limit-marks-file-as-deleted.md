# Bug 3465: the memory limit marks files in use as deleted in `/proc`

Status: open.

Found by a developer (a model), in the fix of [bug 3039](bug-3039-recall-marks-running-program-as-deleted.md).

## Symptom

Before Linux 6.18, once a mount caches more names than `memory_limit` allows, the link of an `O_PATH` descriptor can say `(deleted)`. So can that of a program that runs from a mount without OPEN requests.

## Cause

Only the drop of its dentry makes those kernels forget a file, and no request shows such a use.

## Fix left to try

Read the links of all processes before each batch of drops, and skip their names. A use that starts after that scan would still be affected.

## Tests

`tests/reproducers/kernels/memory_limit_marks_file_as_deleted.py`
